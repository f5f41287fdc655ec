#include "launcher/files/input_record.h"

#include <fmt/core.h>

#include <utility>

#include "launcher/files/input_files.h"

namespace quorra::launcher {
namespace {

// Names travel as JSON, and a path need not be UTF-8.
std::string escaped_path(const std::string& path) {
  std::string text;
  for (const unsigned char letter : path)
    text += letter == '%' || letter > 126 ? fmt::format("%{:02X}", letter) : std::string(1, letter);
  return text;
}

std::string unescaped_path(const std::string& text) {
  std::string path;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool is_escape = text[at] == '%';
    path += is_escape ? char(std::strtoul(text.substr(at + 1, 2).c_str(), nullptr, 16)) : text[at];
    if (is_escape) at += 2;
  }
  return path;
}

}  // namespace

void InputRecord::index(const std::string& name, uint64_t digest) {
  if (name.size() < 3) return;
  const auto kind = Kind(name[0]);
  std::string path = unescaped_path(name.substr(2));
  std::filesystem::path folder = home_;
  for (; path.starts_with("../"); path.erase(0, 3)) folder = folder.parent_path();
  path = path == "." ? folder : path == ".." ? folder.parent_path() : folder / path;
  names_[{kind, path}] = name;
  digest == 0 ? void(by_path_[kind].erase(path)) : void(by_path_[kind][path] = digest);
}

void InputRecord::take(Entries entries) {
  if (entries == taken_) return;
  taken_ = std::move(entries);
  by_path_.clear();
  for (const Entries* layer : {&added_, &taken_, &replaced_}) {
    for (const auto& [name, digest] : *layer) index(name, digest);
  }
}

void InputRecord::send() {
  for (Entries* const news : {&added_, &replaced_}) {
    if (!send_ || news->empty()) continue;
    Entries now = send_(*news, news == &replaced_);
    news->clear();
    taken_ = {{"", 0}};  // so that it is indexed again
    take(std::move(now));
  }
}

std::optional<uint64_t> InputRecord::find(Kind kind, const std::string& path) const {
  const auto found = all(kind).find(path);
  return found == all(kind).end() ? std::nullopt : std::optional(found->second);
}

void InputRecord::add(Kind kind, const std::string& path, uint64_t digest, bool is_relative) {
  if (digest == 0 || find(kind, path)) return;
  std::string way = path;
  if (kind != Kind::kFact && is_within(path, home_)) {
    way = path == home_ ? "." : path.substr((home_ / "").native().size());
  } else if (is_relative) {
    way = std::filesystem::path(path).lexically_relative(home_);
  }
  const std::string name = fmt::format("{} {}", char(kind), escaped_path(way));
  (replaced_.contains(name) ? replaced_ : added_)[name] = digest;
  index(name, digest);
}

void InputRecord::replace(Kind kind, const std::string& path, uint64_t digest) {
  if (find(kind, path).value_or(digest) == digest) return;
  const std::string name = names_.at({kind, path});
  index(name, replaced_[name] = digest);
}

}  // namespace quorra::launcher
