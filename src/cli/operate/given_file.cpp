#include "cli/operate/given_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include "cluster/roster/assignment.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/config/merge.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMeshFile = "the mesh's file of place ";
constexpr std::string_view kChangeTime = "the time of change of ";
constexpr uint64_t kUnknown = 1;  // as the digest of a value

struct Record {
  uint32_t revision = 0;
  study::GivenFile given;
  QUORRA_FIELDS(revision, given)
};

// The same after a restore, since a backup's records fit its ledger.
std::string item_for(const study::StudyDirectory& directory, const std::string& subject) {
  const std::vector<std::string> earlier = directory.earlier_timelines();
  const std::string first = earlier.empty() ? directory.timeline() : earlier.front();
  return fmt::format("{:016x}{}", checksum(bytes_of(first + subject)),
                     cluster::Roster::kGivenSuffix);
}

// Its record has the revision by which the key last lost that value.
std::string item_of_value(const study::StudyDirectory& directory, const study::KeyDigest& key) {
  return item_for(directory, fmt::format("value {} {}", key.digest, key.name));
}

// The values that `keys` have and `others` have not. A key that is not set has the digest 0.
std::vector<study::KeyDigest> values_only_in(const std::vector<study::KeyDigest>& keys,
                                             const std::vector<study::KeyDigest>& others) {
  std::map<std::string, std::pair<uint64_t, uint64_t>> both;
  for (const auto& [name, digest] : keys) both[name].first = digest;
  for (const auto& [name, digest] : others) both[name].second = digest;
  std::vector<study::KeyDigest> values;
  for (const auto& [name, digests] : both) {
    if (digests.first != digests.second) values.push_back({name, digests.first});
  }
  return values;
}

// The same on all hosts that share the folder, but not on those that have their own at that path.
std::string identity_of(const fs::path& folder) {
  struct statx about {};  // one that cannot be examined matches none that can
  ::statx(AT_FDCWD, reach(folder).c_str(), 0, STATX_INO | STATX_BTIME, &about);
  std::error_code error;
  return fmt::format("{} {} {} {}/", about.stx_ino, about.stx_btime.tv_sec, about.stx_btime.tv_nsec,
                     fs::canonical(folder, error).string());
}

uint64_t change_time(const fs::path& file) {
  struct stat about {};
  if (file.empty() || ::stat(reach(file).c_str(), &about) != 0) return 0;
  return about.st_ctim.tv_sec * 1'000'000'000 + about.st_ctim.tv_nsec;
}

// The latest of a study's file and its tables. No edit turns it back, but an old disk does.
uint64_t change_time(const fs::path& file, const study::Study& study) {
  const fs::path weights = toml::parse(study.text)["weights"]["table"].value_or("");
  return std::max({change_time(file), change_time(study.design.file),
                   change_time(weights.empty() ? file : study.home / weights)});
}

// Less those of revisions that a restore has taken back.
std::optional<Record> last_record(const cluster::Roster& roster,
                                  const std::vector<std::string>& items, const study::Mark& mark) {
  std::map<std::pair<uint32_t, uint64_t>, Record> by_age;
  for (const std::string& key : items) {
    const auto item = roster.map().items().find(key);
    if (item == roster.map().items().end()) continue;
    const auto record = decode<Record>(bytes_of(item->second.text));
    if (record.revision <= std::max(mark.revision, 1u))
      by_age[{record.revision, item->second.version}] = record;
  }
  return by_age.empty() ? std::nullopt : std::optional(by_age.rbegin()->second);
}

std::string item_of_joining(const study::StudyDirectory& directory) {
  return item_for(directory, "joined " + identity_of(directory.path()));
}

// Whether a file that has no record may have missed an edit that was made through another copy.
bool may_be_stale(const cluster::Roster& roster, const study::Mark& mark) {
  if (cluster::hosts_apart(roster).empty() &&
      !last_record(roster, {item_for(roster.directory(), "joined")}, mark))
    return false;
  // Format 7 did not count its revisions.
  return mark.revision > 1 || roster.definition_of_format_7();
}

bool is_older_than_records(const cluster::Roster& roster, const study::Mark& mark) {
  return !last_record(roster, {item_for(roster.directory(), "first")}, mark);
}

// Of a file that has none. Unless it may be stale, it is meant as it stands. Otherwise it may be a
// copy of the first file, or of the one that the study had when this host joined.
Record presumed_record(const cluster::Roster& roster, const study::GivenFile& given,
                       const study::Cache& present) {
  const auto keys_in = [&](const std::string& item) {
    return last_record(roster, {item}, present.mark).value_or(Record()).given.keys;
  };
  if (!may_be_stale(roster, present.mark))
    return {present.mark.revision, {study::key_digests(present.definition)}};
  std::vector<study::KeyDigest> keys = keys_in(item_for(roster.directory(), "first"));
  // A key that only this file has may be one that another copy has deleted.
  if (keys.empty()) {
    for (const study::KeyDigest& key : given.keys) keys.push_back({key.name, kUnknown});
  }
  for (const study::KeyDigest& key : keys_in(item_of_joining(roster.directory()))) {
    if (std::ranges::count(given.keys, key) > 0) keys.push_back(key);  // the later one counts
  }
  return {0, {keys}};
}

// Whoever has made an edit insists on it by repeating the command. A file that `may_be_untouched`
// must have another text by then, since a batch job repeats its command too.
void refuse_unless_insisted_on(const study::StudyDirectory& directory,
                               const study::GivenFile& given, const study::Study& study,
                               const study::Definition& present,
                               const std::vector<std::string>& conflicts, bool may_be_untouched) {
  cluster::Roster roster(directory);
  // By the folder, since `quorra extend` does not know the file's name.
  const std::string item = item_for(directory, "refused " + identity_of(study.home));
  std::vector<study::KeyDigest> keys = given.keys;
  std::erase_if(keys, [](const auto& key) { return key.name.starts_with(kChangeTime); });
  const std::string both =
      fmt::format("{} {:016x}", study::digest_of(present), checksum(encode(keys)));
  const auto mark_of = [](const std::string& text) {
    return fmt::format(" {:016x}", checksum(bytes_of(text)));
  };
  if (const auto last = roster.map().items().find(item);
      last != roster.map().items().end() && last->second.text.starts_with(both) &&
      (!may_be_untouched || last->second.text.find(mark_of(study.text)) == std::string::npos))
    return;
  std::string refusal = both + mark_of(study.text);
  for (const fs::path& file : list_folder(study.home)) {
    if (file.extension() == ".toml") refusal += mark_of(try_read_file(file).value_or(""));
  }
  roster.map().post(item, refusal);
  throw UserError(fmt::format(
      "{}\n  {}\n  Nothing was changed. Compare yours with those in {}. To use yours all the same, "
      "{}.",
      may_be_untouched
          ? "this file may have missed an edit that another copy made before the upgrade."
          : "this edit changes what another copy of the study's file has changed meanwhile.",
      fmt::join(conflicts, "\n  "), directory.path().string(),
      may_be_untouched
          ? "add a comment to your study file, and give it to `quorra up` or `quorra run`"
          : "give this command again"));
}

void apply_changes(const cluster::Roster& roster, const std::optional<Record>& record,
                   const study::GivenFile& given, const study::Cache& cache, study::Study& study) {
  const Record last = record ? *record : presumed_record(roster, given, cache);
  const study::StudyDirectory& directory = roster.directory();
  const study::Definition& present = cache.definition;
  // A value that the study has lost meanwhile may only have been copied from it. So what the file
  // had before is unknown, and both count as having changed that key.
  std::vector<study::KeyDigest> before = last.given.keys;
  for (const study::KeyDigest& key : values_only_in(given.keys, last.given.keys)) {
    const auto lost = last_record(roster, {item_of_value(directory, key)}, cache.mark);
    if (lost && lost->revision > last.revision) before.push_back({key.name, kUnknown});
  }
  const study::Merged merged = study::merge(before, {study.text, study.table_text}, present);
  if (!merged.conflicts.empty()) {
    const bool may_be_untouched = last.given.items.empty() && may_be_stale(roster, cache.mark) &&
                                  is_older_than_records(roster, cache.mark);
    refuse_unless_insisted_on(directory, given, study, present, merged.conflicts, may_be_untouched);
  }
  if (merged.kept.empty()) return;
  fmt::print(stderr,
             "warning: another copy of the study's file has changed {}, and that stands.\n  Bring "
             "yours up to date from those in {}.\n",
             fmt::join(merged.kept, ", "), directory.path().string());
  study = study::parse_study(merged.study, "the two edits together", study.home, merged.table,
                             study::locate_as_recorded(directory.layout()));
  study = study::with_first_inputs(std::move(study), directory.layout());
}

}  // namespace

study::GivenFile given_file(const study::StudyDirectory& directory, const fs::path& file,
                            const study::Study& study, bool is_first) {
  const std::string folder = identity_of(study.home);
  study::GivenFile given{study::key_digests({study.text, study.table_text})};
  for (const std::string& subject : {folder + file.filename().string(),
                                     host_name() + ' ' + identity_of(directory.path()), folder})
    given.items.push_back(item_for(directory, subject));
  if (is_first) given.items.push_back(item_for(directory, "first"));
  given.keys.insert(given.keys.begin(),
                    {std::string(kChangeTime) + given.items[0], change_time(file, study)});
  return given;
}

void apply_edit(const cluster::Roster& roster, study::GivenFile& given, study::Cache present,
                study::Study& study, bool is_unedited) {
  const std::vector<std::string> file_and_host = {given.items.at(0), given.items.at(1)};
  std::optional<Record> last = last_record(roster, file_and_host, present.mark);
  // An edit that is still waiting comes before this one.
  if (auto waiting = study::read_proposal(roster.directory().path());
      waiting &&
      !study::is_stale(*waiting, study::digest_of(present.definition), present.mark.revision)) {
    present.definition = std::move(waiting->definition);
    if (std::ranges::find_first_of(file_and_host, waiting->given.items) != file_and_host.end())
      last = {present.mark.revision, waiting->given};
  }
  if (last) {
    const study::KeyDigest& time = given.keys.front();
    const auto then = std::ranges::find(last->given.keys, time.name, &study::KeyDigest::name);
    // A file that has gone back with its disk knows of no edit, not even its own.
    if (then != last->given.keys.end() && then->digest > time.digest) last->revision = 0;
    std::ranges::copy_if(
        last->given.keys, std::inserter(given.keys, given.keys.begin()),
        [](const study::KeyDigest& key) { return key.name.starts_with(kMeshFile); });
  }
  if (study::digest_of(present.definition) == study::digest_of(study)) return;
  if (is_unedited) last = {present.mark.revision, given};
  apply_changes(roster, last, given, present, study);
}

std::optional<study::GivenFile> apply_edit_of_tables(const cluster::Roster& roster,
                                                     const study::Cache& present,
                                                     study::Study& study, uint32_t runs) {
  const std::string first = item_for(roster.directory(), "first");
  study::GivenFile given{study::key_digests({study.text, study.table_text}),
                         {item_for(roster.directory(), identity_of(study.home))}};
  std::optional<Record> last = last_record(roster, given.items, present.mark);
  if (last) {
    const study::GivenFile now = std::exchange(given, last->given);
    std::copy_n(now.keys.rbegin(), study::kKeysOfTables, given.keys.rbegin());
    std::erase(given.items, first);
  } else if (!is_older_than_records(roster, present.mark)) {
    last = presumed_record(roster, given, present);
  } else if (study.design.given.rows.size() < runs) {
    return std::nullopt;
  }
  apply_changes(roster, last.value_or(Record()), given, present, study);
  return given;
}

bool has_another_mesh(study::GivenFile& given, size_t place, const study::MeshFingerprint& mesh) {
  const study::KeyDigest key{fmt::format("{}{}", kMeshFile, place), checksum(encode(mesh))};
  if (std::ranges::count(given.keys, key) > 0) return false;
  std::erase_if(given.keys, [&](const study::KeyDigest& old) { return old.name == key.name; });
  given.keys.insert(given.keys.begin(), key);
  return true;
}

void record_joining(cluster::Roster& roster, const study::Definition& definition) {
  const std::string item = item_of_joining(roster.directory());
  if (roster.map().items().contains(item) || cluster::hosts_apart(roster).empty()) return;
  const std::string of_anyone = item_for(roster.directory(), "joined");
  record_given(roster, {study::key_digests(definition), {item, of_anyone}}, 0);
}

void record_lost_values(cluster::Roster& roster, const study::Cache& before,
                        const study::Cache& now) {
  for (const study::KeyDigest& key :
       values_only_in(study::key_digests(before.definition), study::key_digests(now.definition)))
    record_given(roster, {.items = {item_of_value(roster.directory(), key)}}, now.mark.revision);
}

void record_given(cluster::Roster& roster, const study::GivenFile& given, uint32_t revision) {
  const std::string text(text_of(encode(Record{revision, given})));
  for (const std::string& item : given.items) roster.map().post(item, text);
}

}  // namespace quorra::cli
