// The study's definition lives in the ledger. A directory has a cache of it, for what must be done
// while the servers are stopped, and perhaps an edit that waits for them.
//
// `study.toml` and `design.csv` beside those are for people to read. Nothing believes them, because
// with `--dir .` they are the user's own files, and may be edited at any moment.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/base/codec.h"
#include "study/fingerprint.h"
#include "study/study.h"

namespace quorra::study {

// A study's file, and what a host needs of the files that it names.
struct Definition {
  std::string study;
  TableText table;  // empty if the study names none
  MeshFingerprints meshes;
  SourceTimes times;  // which follow from `study`; for solvers, whose library reads no TOML
  bool operator==(const Definition&) const = default;
  QUORRA_FIELDS(study, table, meshes, times)
};

// Differs if the text of the study file or of its table does.
std::string digest_of(const Definition& definition);
std::string digest_of(const Study& study);

// As the ledger has it. The table comes first, so that most edits change only the last bytes.
std::string bytes_for_ledger(const Definition& definition);
// The part of those that follows the table.
std::string bytes_after_table(const Definition& definition);
// Throws CorruptData.
Definition definition_in(std::string_view bytes);

// Where a cache came from. All zeros if it has never been compared with the ledger.
struct Mark {
  uint32_t revision = 0;
  uint64_t entry = 0;  // the published entry that made it; 0 once the study has been restored
  uint32_t runs = 0;   // that the study had when it was fetched
  bool operator==(const Mark&) const = default;
  QUORRA_FIELDS(revision, entry, runs)
};

struct Cache {
  Definition definition;
  Mark mark;
  bool operator==(const Cache&) const = default;
  QUORRA_FIELDS(definition, mark)
};

struct KeyDigest {
  std::string name;
  uint64_t digest = 0;  // of its value
  bool operator==(const KeyDigest&) const = default;
  QUORRA_FIELDS(name, digest)
};

// A study file as its user gave it, and the items of the roster that are to record that.
struct GivenFile {
  std::vector<KeyDigest> keys;
  std::vector<std::string> items;
  bool operator==(const GivenFile&) const = default;
  QUORRA_FIELDS(keys, items)
};

// An edit that the ledger has not yet judged.
struct Proposal {
  Definition definition;
  std::vector<std::string> edits;  // the digests of what it may replace; none if that is anything
  uint32_t concurrency = 0;        // the default of the machine that will launch runs, if any
  uint32_t revision = 0;  // the latest that it may replace, since a text can come back; 0: any
  GivenFile given;
  std::vector<std::string> added_ranks;  // which are to leave again if it is refused
  bool operator==(const Proposal&) const = default;
  QUORRA_FIELDS(definition, edits, concurrency)
};

// Everything below throws UserError. These two give nothing for a file that is missing or damaged.
std::optional<Cache> read_cache(const std::filesystem::path& study_path);
std::optional<Proposal> read_proposal(const std::filesystem::path& study_path);
bool has_proposal(const std::filesystem::path& study_path);

// The study as it was last started here: the proposal if there is one, or else the cache. It may be
// out of date, so no run is launched, listed or exported from it.
Definition read_definition(const std::filesystem::path& study_path);

// These renew the copies for people too, unless the user has made or edited them.
void store_cache(const std::filesystem::path& study_path, const Cache& cache);
void store_proposal(const std::filesystem::path& study_path, const Proposal& proposal);
// Leaves any other alone.
void withdraw_proposal(const std::filesystem::path& study_path, const Proposal& proposal);

}  // namespace quorra::study
