#include "study/directory/directory.h"

#include <fmt/format.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <iterator>
#include <sstream>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/checksummed.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/identity_file.h"
#include "study/directory/origin.h"
#include "study/directory/spare.h"
#include "study/directory/trust.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

constexpr size_t kShortestSecret = 32;
constexpr Entry kSpared[] = {Entry::kSecret,     Entry::kIdentity,    Entry::kEarlierTimelines,
                             Entry::kDefinition, Entry::kFingerprint, Entry::kGroup,
                             Entry::kOrigin};

template <class T>
T unguessable() {
  T value;
  QUORRA_CHECK(::getrandom(&value, sizeof value, 0) == sizeof value);
  return value;
}

[[noreturn]] void refuse_without(const fs::path& path, Entry entry, std::string_view fault) {
  throw UserError(
      fmt::format("{} is {}, and {} is missing or damaged.\n  The study cannot be used without "
                  "it. Copy it from a backup, or from a host that has a directory of its own.",
                  (path / entry).string(), fault, spare_of(path, entry).string()));
}

std::string must_read(const fs::path& path, Entry entry) {
  if (auto contents = read_with_spare(path, entry)) return *contents;
  refuse_without(path, entry, "missing");
}

void write_lineage(const fs::path& path, const Lineage& lineage) {
  if (!lineage.earlier_timelines.empty()) {
    store_with_spare(path, Entry::kEarlierTimelines,
                     fmt::format("{}\n", fmt::join(lineage.earlier_timelines, "\n")));
  }
  store_with_spare(path, Entry::kSecret, lineage.secret + "\n");
}

void write_identity(const fs::path& path, const Identity& identity) {
  store_with_spare(path, Entry::kIdentity, identity_file_of(identity));
}

HeldStudy hold_study(const fs::path& path) {
  std::optional<HeldStudy> held = hold_study_directory(path);
  if (!held || !StudyDirectory::holds_study(path)) {
    throw UserError(
        fmt::format("there is no study in {}.\n  Name the directory that was given to `quorra run` "
                    "or `quorra up` as --dir.",
                    (held ? held->real_path : fs::absolute(path)).string()));
  }
  return std::move(*held);
}

Identity read_identity(const fs::path& path) {
  if (auto identity = parse_identity_file(must_read(path, Entry::kIdentity), path))
    return *identity;
  refuse_without(path, Entry::kIdentity, "damaged, or from another version of Quorra");
}

std::string read_secret(const fs::path& path) {
  std::string secret = must_read(path, Entry::kSecret);
  secret.erase(secret.find_last_not_of(" \r\n") + 1);
  if (secret.size() < kShortestSecret)
    refuse_without(path, Entry::kSecret, "too short to be the study's secret");
  return secret;
}

// 0 if it cannot be told.
uint64_t inode_of(const fs::path& path) {
  struct stat status;
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

// By its name, a host can tell that its copy is of a mesh that has since been replaced.
fs::path mesh_copy(const fs::path& path, ByteView encoded_fingerprint) {
  return path / Entry::kMeshes / fmt::format("{:016x}.vtu", checksum(encoded_fingerprint));
}

// As when its first file was being written.
bool has_only_drafts(const fs::path& folder) {
  const std::string draft = fmt::format(".{}.", name_of(Entry::kSecret));
  return fs::is_directory(reach(folder)) &&
         std::ranges::all_of(fs::directory_iterator(reach(folder)), [&](const fs::path& file) {
           return file.filename().string().starts_with(draft);
         });
}

Identity revised(Identity identity, const Study& study) {
  identity.home = study.home;
  identity.client_memory = study.runs.client_memory;
  return identity;
}

}  // namespace

std::string timeline_of(const std::string& secret) {
  const Digest digest = derive_key({.secret = secret}, "timeline");
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

StudyDirectory::StudyDirectory(const fs::path& path)
    : held_(hold_study(path)),
      path_(held_.real_path),
      identity_(read_identity(path_)),
      secret_(read_secret(path_)),
      folder_inode_(inode_of(reach(path_))) {}

bool StudyDirectory::holds_study(const fs::path& path) {
  return is_there(path / Entry::kIdentity) || is_there(spare_of(path, Entry::kIdentity));
}

void StudyDirectory::check_vacant(const fs::path& path) {
  // The secret is written first, so it vouches for what a creation that was cut short has left.
  const std::string secret = read_with_spare(path, Entry::kSecret).value_or("");
  const size_t digits = new_secret().size();
  const bool begun =
      secret.size() == digits + 1 && secret.find_first_not_of("0123456789abcdef") == digits;
  for (const EntryFacts& facts : kEntries) {
    const fs::path entry = path / facts.entry;
    const bool at_stake = facts.kind == EntryKind::kResult || facts.entry == Entry::kRuns ||
                          (!begun && !may_be_the_users(facts.entry));
    if (!at_stake || !is_there(entry) ||
        (fs::is_directory(reach(entry)) && fs::is_empty(reach(entry))))
      continue;
    if (facts.entry == Entry::kSpare && has_only_drafts(entry)) continue;
    throw UserError(
        fmt::format("{} exists already, and a new study needs that name for itself.\n  Nothing was "
                    "changed. Move it away, or use another --dir.",
                    entry.string()));
  }
}

StudyDirectory StudyDirectory::create(const fs::path& path, const Study& study,
                                      const Layout& layout) {
  write_lineage(path, {new_secret()});
  record_origin(path);
  store_cache(path, {{study.text, study.table_text, {}, study.source_times}});
  FileHighWaterMark::begin(path);
  const Identity identity{.study_id = unguessable<uint64_t>(),
                          .name = study.name,
                          .layout = layout,
                          .tls = study.server.tls};
  write_identity(path, revised(identity, study));
  return StudyDirectory(path);
}

void StudyDirectory::adopt(const fs::path& path, const std::string& identity,
                           const Lineage& lineage) {
  write_lineage(path, {lineage.secret});  // first, for check_vacant()
  write_lineage(path, lineage);
  record_origin(path);
  store_with_spare(path, Entry::kIdentity, identity);
}

std::string StudyDirectory::identity_text() const { return must_read(path_, Entry::kIdentity); }

// Either copy may be the one that is believed, once the other is damaged.
void StudyDirectory::migrate() const {
  for (const fs::path& file : {spare_of(path_, Entry::kIdentity), path_ / Entry::kIdentity}) {
    if (needs_migration(try_read_file(file).value_or("")))
      return write_identity(path_, read_identity(path_));
  }
}

bool StudyDirectory::is_of_an_earlier_format() const { return needs_migration(identity_text()); }

std::vector<fs::path> StudyDirectory::mend() const {
  std::vector<fs::path> mended;
  for (const Entry entry : kSpared) {
    try {
      if (!is_owner(path_) || (entry == Entry::kGroup && !is_open_to_a_group(path_))) continue;
      // Servers rewrite the definition, its spare first. So one that is sound may lag for a moment.
      const bool is_sound =
          entry == Entry::kDefinition && if_sound(try_read_file(path_ / entry)).has_value();
      const bool differed =
          entry == Entry::kOrigin ? mend_origin(path_) : mend_from_spare(path_, entry);
      if (differed && !is_sound) mended.push_back(path_ / entry);
    } catch (const FileError&) {
      // The disk is full or read-only, and the spare will do meanwhile.
    }
  }
  return mended;
}

void StudyDirectory::renew_spares() const {
  for (const Entry entry : kSpared) {
    try {
      if (entry == Entry::kOrigin || (entry == Entry::kDefinition && !read_cache(path_)))
        continue;  // record_origin() and store() write those
      if (entry == Entry::kGroup && !is_open_to_a_group(path_)) {
        remove_file(spare_of(path_, entry));
      } else {
        renew_spare(path_, entry);
      }
    } catch (const FileError&) {
      // A study must be able to start on a full disk.
    }
  }
}

void StudyDirectory::store(const Cache& cache) const {
  store_cache(path_, cache);
  renew_mesh_fingerprints();
}

void StudyDirectory::store(const Proposal& proposal) const {
  store_proposal(path_, proposal);
  renew_mesh_fingerprints();
}

void StudyDirectory::withdraw(const Proposal& proposal) const {
  withdraw_proposal(path_, proposal);
  renew_mesh_fingerprints();
}

void StudyDirectory::renew_mesh_fingerprints() const {
  const MeshFingerprints meshes = definition().meshes;
  if (meshes.empty()) return;  // they are not known
  const bool any = std::ranges::any_of(meshes, [](const auto& mesh) { return mesh.has_value(); });
  const std::string contents(any ? text_of(encode(meshes)) : "");
  if (any || is_there(path_ / Entry::kFingerprint) ||
      is_there(spare_of(path_, Entry::kFingerprint)))
    store_with_spare(path_, Entry::kFingerprint, contents);
}

MeshFingerprints StudyDirectory::mesh_fingerprints() const {
  const fs::path file = path_ / Entry::kFingerprint;
  const std::string contents = read_with_spare(path_, Entry::kFingerprint).value_or("");
  if (contents.empty()) return MeshFingerprints(layout().places.size());
  try {
    auto meshes = decode<MeshFingerprints>(bytes_of(contents));
    if (meshes.size() != layout().places.size()) throw CorruptData("it is for other places");
    return meshes;
  } catch (const CorruptData&) {
    throw UserError(fmt::format(
        "{} is damaged, so no run's mesh can be checked. Start the study again, which rewrites it.",
        file.string()));
  }
}

void StudyDirectory::store_mesh(const std::string& vtu, const MeshFingerprint& fingerprint) const {
  const fs::path copy = mesh_copy(path_, encode(fingerprint));
  if (try_read_file(copy) != vtu) replace_file(copy, vtu, mode_within(path_));
}

MeshSpec StudyDirectory::recorded_mesh(MeshSpec mesh, uint32_t place) const {
  try {
    const MeshFingerprints meshes = mesh_fingerprints();
    return recorded_mesh(mesh, place < meshes.size() ? meshes[place] : std::nullopt);
  } catch (const UserError&) {
    mesh.fingerprint = "unknown";  // no file matches it, but the study can still be started
    return mesh;
  }
}

MeshSpec StudyDirectory::recorded_mesh(MeshSpec mesh,
                                       const std::optional<MeshFingerprint>& fingerprint) const {
  mesh.fingerprint = fingerprint ? text_of(encode(*fingerprint)) : "";
  const fs::path copy = mesh_copy(path_, bytes_of(mesh.fingerprint));
  if (is_there(copy)) {
    mesh.file = copy;
    mesh.part = mesh.ids = "";  // the copy has only that part, in the order of those
  }
  return mesh;
}

void StudyDirectory::revise(const Study& study) {
  const Identity identity = revised(identity_, study);
  if (encode(identity) != encode(identity_)) write_identity(path_, identity);
  identity_ = identity;
}

std::string StudyDirectory::new_secret() {
  return fmt::format("{:016x}", fmt::join(unguessable<std::array<uint64_t, 4>>(), ""));
}

// If this is cut short, the directory is still a copy.
void StudyDirectory::begin_timeline(const Lineage& lineage) const {
  erase_origin(path_);
  fs::remove(reach(path_ / Entry::kAuthority));
  sync_file_system(path_);  // whatever made the copy has not waited for the disk
  if (std::optional<Cache> cache = read_cache(path_)) {  // the ranks' ledger may be shorter
    cache->mark.entry = 0;
    store_cache(path_, *cache);
  }
  write_lineage(path_, lineage);
  record_origin(path_);
}

std::vector<std::string> StudyDirectory::earlier_timelines() const {
  std::istringstream lines(read_with_spare(path_, Entry::kEarlierTimelines).value_or(""));
  return {std::istream_iterator<std::string>(lines), {}};
}

bool StudyDirectory::is_gone() const try {
  const FolderOnTrial now(path_);
  if (!now || !(now.is_held() || Trust(path_).accepts(now))) return true;
  if (!holds_study(path_) || read_secret(path_) != secret_) return true;
  // If its file system has been mounted again, the old descriptor is of no more use.
  if (!now.is_held() && now.real_path() == path_) now.hold();
  return false;
} catch (const std::runtime_error&) {
  return false;
}

bool StudyDirectory::is_replaced() const {
  const uint64_t inode = inode_of(reach_name(path_));
  return (inode != 0 && folder_inode_ != 0 && inode != folder_inode_) || is_gone();
}

std::optional<fs::path> StudyDirectory::place_outside(const fs::path& entry) const {
  std::error_code error;
  fs::path above = entry;
  while (above != path_ && above.has_relative_path() && !fs::is_symlink(reach_name(above), error) &&
         !(error && may_pass(error.value()))) {
    above = above.parent_path();
  }
  if (above == path_) return std::nullopt;  // without a look at the folders above the study
  const fs::path place = real_path_of(entry, error);
  if (error && may_pass(error.value())) throw FileError("examine", entry, error.value());
  const bool within = std::ranges::mismatch(path_, place).in1 == path_.end();
  return error || within ? std::nullopt : std::optional(place);
}

std::string StudyDirectory::id() const { return fmt::format("{:016x}", identity_.study_id); }

Credentials StudyDirectory::credentials() const { return {timeline(), secret_, identity_.tls}; }

}  // namespace quorra::study
