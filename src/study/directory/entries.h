// Everything that Quorra keeps in a study's directory. The user may keep other files beside them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <iterator>

namespace quorra::study {

enum class Entry : uint8_t {
  kSecret,
  kIdentity,
  kOrigin,
  kEarlierTimelines,
  kRestoring,
  kAuthority,
  kInvitation,
  kGroup,
  kDefinition,
  kProposal,
  kStudyFile,
  kTable,
  kFingerprint,
  kMeshes,
  kSpare,
  kCoordinators,
  kWitness,
  kRoster,
  kLocks,
  kNodes,
  kLogs,
  kLauncher,
  kRuns,
  kMaps,
  kReport,
};

enum class EntryKind : uint8_t {
  kInput,      // it decides what is run or believed, so it must be closed to other users
  kWorkspace,  // likewise, and it is a folder that running servers or jobs write in
  kResult,     // it is the user's
};

struct EntryFacts {
  Entry entry;
  const char* name;
  EntryKind kind;
};

constexpr EntryFacts kEntries[] = {
    // 64 hexadecimal digits and a newline; only its owner may read it.
    {Entry::kSecret, "secret", EntryKind::kInput},
    // An Identity, encoded and checksummed; written last when a study is created.
    {Entry::kIdentity, "identity", EntryKind::kInput},
    {Entry::kOrigin, "origin", EntryKind::kInput},                   // see origin.h
    {Entry::kEarlierTimelines, "restored-from", EntryKind::kInput},  // one on each line
    {Entry::kRestoring, "restoring", EntryKind::kInput},  // the timeline of an unfinished restore
    {Entry::kAuthority, "authority.pem", EntryKind::kInput},       // for clients of HTTPS
    {Entry::kInvitation, "invitation", EntryKind::kInput},         // into a restored study
    {Entry::kGroup, "group", EntryKind::kInput},                   // see trust.h
    {Entry::kDefinition, "definition", EntryKind::kInput},         // see definition.h
    {Entry::kProposal, "definition.proposed", EntryKind::kInput},  // likewise
    {Entry::kStudyFile, "study.toml", EntryKind::kInput},  // copies of its texts, for people
    {Entry::kTable, "design.csv", EntryKind::kInput},
    {Entry::kFingerprint, "fingerprint", EntryKind::kInput},  // of its [mesh], encoded
    {Entry::kMeshes, "meshes", EntryKind::kInput},            // called after their fingerprints
    {Entry::kSpare, "spare", EntryKind::kWorkspace},          // see spare.h
    {Entry::kCoordinators, "coordinators", EntryKind::kWorkspace},  // see contacts.h
    {Entry::kWitness, "witness", EntryKind::kWorkspace},            // see high_water_mark.h
    {Entry::kRoster, "roster", EntryKind::kWorkspace},              // which nodes there should be
    {Entry::kLocks, "locks", EntryKind::kWorkspace},                // which of them are running
    {Entry::kNodes, "nodes", EntryKind::kWorkspace},                // NAME/ has a node's data
    {Entry::kLogs, "logs", EntryKind::kWorkspace},
    {Entry::kLauncher, "launcher", EntryKind::kWorkspace},  // see launcher/ending.h
    {Entry::kRuns, "runs", EntryKind::kWorkspace},          // RUN/ATTEMPT/ is a work directory
    {Entry::kMaps, "maps.nc", EntryKind::kResult},
    {Entry::kReport, "report.txt", EntryKind::kResult},
};

static_assert([] {
  for (const EntryFacts& facts : kEntries) {
    if (&facts != &kEntries[static_cast<size_t>(facts.entry)]) return false;
  }
  return std::size(kEntries) == static_cast<size_t>(Entry::kReport) + 1;
}());

// Whether the user may have an entry of this name before the study begins. Quorra only adds to
// these folders, and leaves these files as they are.
constexpr bool may_be_the_users(Entry entry) {
  return entry == Entry::kStudyFile || entry == Entry::kTable || entry == Entry::kInvitation ||
         entry == Entry::kMeshes || entry == Entry::kLogs || entry == Entry::kLocks;
}

constexpr const char* name_of(Entry entry) { return kEntries[static_cast<size_t>(entry)].name; }

inline std::filesystem::path operator/(const std::filesystem::path& study_path, Entry entry) {
  return study_path / name_of(entry);
}

}  // namespace quorra::study
