#include "client/saves.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace quorra::client {
namespace {

// Raising it makes every continued run begin afresh after an upgrade. Add to the end of a record.
constexpr uint64_t kVersion = 1;

struct Seal {
  uint64_t checksum = 0;  // of all that follows
  uint64_t version = kVersion;
  uint64_t record_bytes = 0;

  uint64_t sum(ByteView record, ByteView rest) const {
    return platform::checksum(rest, platform::checksum(record, version));
  }
};

void write_sealed(Disk& disk, const std::string& name, ByteView record, ByteView rest = {}) {
  Seal seal = {.record_bytes = record.size()};
  seal.checksum = seal.sum(record, rest);
  const ByteView pieces[] = {std::as_bytes(std::span(&seal, 1)), record, rest};
  write_new_file(disk, name, pieces);
}

std::pair<Bytes, Bytes> read_sealed(Disk& disk, const std::string& name) {
  const std::shared_ptr<File> file = disk.open(name);
  Seal seal;
  file->read(0, std::as_writable_bytes(std::span(&seal, 1)));
  const uint64_t size = file->size() - sizeof seal;
  Bytes record(std::min(seal.record_bytes, size)), rest(size - record.size());
  file->read(sizeof seal, record);
  file->read(sizeof seal + record.size(), rest);
  if (seal.record_bytes > size || seal.checksum != seal.sum(record, rest))
    throw CorruptData(name + " fails its checksum");
  if (seal.version != kVersion) throw UserError("it holds a save by another release of Quorra");
  return {std::move(record), std::move(rest)};
}

// Each rank has a file whose name is one of these, a dot and its number.
std::string stem_of_states(const Saves::Head& head) {
  return fmt::format("{}-state-{}", head.attempt, head.serial);
}
std::string stem_of_values(uint32_t attempt) { return fmt::format("{}-values", attempt); }
std::string of_rank(const std::string& stem, uint32_t rank) {
  return fmt::format("{}.{}", stem, rank);
}

void check_same(const SaveOwner& saved, const SaveOwner& own) {
  const auto refuse = [](const std::string& whose) { throw UserError("it holds a save " + whose); };
  if (saved.timeline != own.timeline) refuse("of another study, or from before a restore");
  if (saved.run != own.run) refuse(fmt::format("of run {}", saved.run));
  if (saved.model != own.model || saved.layout != own.layout)
    refuse("of another model: the command, the templates, the parameters or the fields differ");
}

template <class Values>
struct Part {
  Saves::Head head;
  uint32_t rank = 0;
  Values values;
  QUORRA_FIELDS(head, rank, values)
};

}  // namespace

std::vector<study::SaveName> Saves::names() const {
  std::vector<study::SaveName> names;
  for (const std::string& file : disk_->list()) {
    if (const auto name = study::SaveName::of(file)) names.push_back(*name);
  }
  std::ranges::sort(names);
  return names;
}

Saves::Head Saves::head_of(study::SaveName name) const {
  Head head = decode<Head>(read_sealed(*disk_, name.text()).first);
  check_same(head.owner, next_.owner);
  if (head.name() != name) throw CorruptData(name.text() + " has been renamed");
  return head;
}

std::optional<Saves::Head> Saves::sound_head_of(study::SaveName name) const try {
  return head_of(name);
} catch (const CorruptData&) {
  return std::nullopt;  // it is nobody's, and is about to be deleted
}

void Saves::write(int64_t checkpoint, std::vector<KeptSlab> slabs, ByteView state) {
  // Runs that shared a folder would take each other's own checkpoints, which nothing could show.
  if (rank_ == 0) std::ranges::for_each(names(), [this](auto name) { sound_head_of(name); });
  if (!slabs.empty()) {
    if (!file_) file_ = disk_->create(of_rank(stem_of_values(next_.attempt), rank_));
    move_to_file(slabs, file_);
    file_->sync();
    std::ranges::move(slabs, std::back_inserter(values_.slabs));
    values_.attempts.resize(values_.slabs.size(), next_.attempt);
  }
  next_.checkpoint = checkpoint;
  ++next_.serial;
  write_sealed(*disk_, of_rank(stem_of_states(next_), rank_),
               encode(Part<const Values&>{next_, rank_, values_}), state);
  disk_->sync_names();
}

void Saves::commit() {
  const std::string draft = fmt::format("{}-draft", next_.attempt);
  write_sealed(*disk_, draft, encode(next_));
  disk_->rename(draft, next_.name().text());
  disk_->sync_names();

  std::erase_if(kept_, [this](const Head& head) { return head.checkpoint == next_.checkpoint; });
  kept_.push_back(next_);
  if (kept_.size() > kKept) kept_.pop_front();
  std::set<std::string> stems;
  for (const Head& head : kept_) stems.insert({head.name().stem(), stem_of_states(head)});
  for (const uint32_t attempt : std::set(values_.attempts.begin(), values_.attempts.end()))
    stems.insert(stem_of_values(attempt));
  std::vector<std::string> unused = disk_->list();
  std::erase_if(unused, [&](const std::string& file) {
    return stems.contains(file.substr(0, file.find('.'))) || !std::isdigit(file[0]) ||
           std::strtoull(file.c_str(), nullptr, 10) > next_.attempt;
  });
  for (const std::string& file : unused) disk_->remove(file);
}

std::optional<Saves::Head> Saves::find(std::optional<int64_t> checkpoint) const {
  std::optional<study::SaveName> found;
  std::set<int64_t> numbers;
  for (const study::SaveName name : names()) {
    if (!checkpoint || name.checkpoint == checkpoint) found = name;
    numbers.insert(name.checkpoint);
  }
  if (!found && !checkpoint) return std::nullopt;
  if (!found) {
    throw UserError(fmt::format(
        "it has no save for checkpoint {}{}{}. Save before the solver's own checkpoint replaces "
        "its last, or let resume choose the checkpoint",
        *checkpoint, numbers.empty() ? "" : ", but only for ", fmt::join(numbers, ", ")));
  }
  Head head = head_of(*found);
  if (head.owner.ranks != next_.owner.ranks) {
    throw UserError(fmt::format("it was saved by {} ranks, and there are now {}", head.owner.ranks,
                                next_.owner.ranks));
  }
  return head;
}

Bytes Saves::read(const Head& head) {
  const std::string name = of_rank(stem_of_states(head), rank_);
  auto [record, state] = read_sealed(*disk_, name);
  auto part = decode<Part<Values>>(record);
  check_same(part.head.owner, next_.owner);
  if (encode(part.head) != encode(head) || part.rank != rank_)
    throw CorruptData(name + " is part of another save");
  values_ = std::move(part.values);
  for (size_t index = 0; index < values_.slabs.size(); ++index) {
    const uint32_t attempt = values_.attempts.at(index);
    values_.slabs[index].file = index > 0 && values_.attempts[index - 1] == attempt
                                    ? values_.slabs[index - 1].file
                                    : disk_->open(of_rank(stem_of_values(attempt), rank_));
  }
  next_.checkpoint = head.checkpoint;
  kept_ = {head};
  return std::move(state);
}

void Saves::drop_later() {
  const std::vector<study::SaveName> all = names();
  for (auto name = all.rbegin(); name != all.rend(); ++name) {
    if (name->attempt >= next_.attempt) continue;
    if (name->checkpoint > next_.checkpoint) disk_->remove(name->text());
    if (kept_.size() == kKept || name->checkpoint >= kept_.front().checkpoint) continue;
    if (const std::optional<Head> head = sound_head_of(*name)) kept_.push_front(*head);
  }
  disk_->sync_names();
}

}  // namespace quorra::client
