#include "directory/directory.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <array>
#include <cstring>

#include "directory/files.h"
#include "directory/trust.h"
#include "directory/witness.h"

namespace quorra {
namespace {

namespace fs = std::filesystem;

// Raise the number with any change to the files or to the estimators' bits. Otherwise ranks would
// take an older study's files for damaged ones.
constexpr std::string_view kIdentityHeading = "quorra study, format 1\n";
constexpr size_t kShortestSecret = 32;

template <class T>
T unguessable() {
  T value;
  QUORRA_CHECK(::getrandom(&value, sizeof value, 0) == sizeof value);
  return value;
}

std::string must_read(const fs::path& file) {
  if (auto contents = read_file(file)) return *contents;
  throw UserError(
      fmt::format("cannot read {}: {}.\n  The study cannot be used without it. Restore it, or copy "
                  "it from another host of the study.",
                  file.string(), std::strerror(errno)));
}

void write_identity(const fs::path& path, const Identity& identity) {
  Bytes bytes = encode(identity);
  Encoder(bytes).put(checksum(bytes));
  replace_file(path / "identity", fmt::format("{}{}", kIdentityHeading, text_of(bytes)));
}

Identity read_identity(const fs::path& path) {
  const fs::path file = path / "identity";
  std::error_code error;
  if (!check_study_directory(path) || (!fs::exists(file, error) && !error)) {
    throw UserError(
        fmt::format("there is no study in {}.\n  Name the directory that was given to `quorra run` "
                    "or `quorra up` as --dir.",
                    path.string()));
  }
  const std::string contents = must_read(file);
  if (contents.starts_with(kIdentityHeading) &&
      contents.size() > kIdentityHeading.size() + sizeof(uint64_t)) {
    const ByteView bytes = bytes_of(contents).subspan(kIdentityHeading.size());
    const ByteView body = bytes.first(bytes.size() - sizeof(uint64_t));
    if (checksum(body) == decode<uint64_t>(bytes.last(sizeof(uint64_t)))) {
      return decode<Identity>(body);
    }
  }
  throw UserError(
      fmt::format("{} is damaged, or from another version of Quorra.\n  The study cannot be used "
                  "without it. Restore it, or copy it from another host of the study.",
                  file.string()));
}

std::string read_secret(const fs::path& path) {
  const fs::path file = path / "secret";
  std::string secret = must_read(file);
  secret.erase(secret.find_last_not_of(" \r\n") + 1);
  if (secret.size() < kShortestSecret) {
    throw UserError(
        fmt::format("{} is too short to be the study's secret.\n  Restore it.", file.string()));
  }
  return secret;
}

// The links on the way are checked first, since the result no longer shows them.
fs::path resolved(const fs::path& path) {
  return Trust(path).check(path) ? fs::canonical(path) : fs::absolute(path);
}

Identity revised(Identity identity, const Study& study) {
  identity.home = study.home;
  identity.client_memory = study.runs.client_memory;
  return identity;
}

}  // namespace

StudyDirectory::StudyDirectory(const fs::path& path)
    : path_(resolved(path)), identity_(read_identity(path_)), secret_(read_secret(path_)) {}

bool StudyDirectory::holds_study(const fs::path& path) {
  std::error_code error;
  return fs::exists(path / "identity", error);
}

StudyDirectory StudyDirectory::create(const fs::path& path, const Study& study) {
  const auto secret = unguessable<std::array<uint64_t, 4>>();
  replace_file(path / "secret", fmt::format("{:016x}\n", fmt::join(secret, "")), 0600);
  if (!study.table_text.empty()) replace_file(path / "design.csv", study.table_text);
  replace_file(path / "study.toml", study.text);
  FileWitness::begin(path);
  const Identity identity{.study_id = unguessable<uint64_t>(),
                          .name = study.name,
                          .layout = study.fresh_layout(),
                          .tls = study.server.tls};
  write_identity(path, revised(identity, study));
  return StudyDirectory(path);
}

void StudyDirectory::store_texts(const std::string& study, const std::string& table) const {
  if (!table.empty() && read_file(table_file()) != table) replace_file(table_file(), table);
  if (read_file(study_file()) != study) replace_file(study_file(), study);
}

void StudyDirectory::revise(const Study& study) {
  store_texts(study.text, study.table_text);
  const Identity identity = revised(identity_, study);
  if (encode(identity) != encode(identity_)) write_identity(path_, identity);
  identity_ = identity;
}

Credentials StudyDirectory::credentials() const {
  return {fmt::format("{:016x}", identity_.study_id), secret_, identity_.tls};
}

std::string StudyDirectory::study_text() const { return must_read(study_file()); }

}  // namespace quorra
