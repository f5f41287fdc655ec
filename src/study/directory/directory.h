// A study's directory: all that a process needs in order to find the study and be let in.
// entries.h lists what it holds. Hosts may share one directory, or each have their own.
//
// A study's *timeline* is its history under one secret. Only `quorra restore` begins another.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/os/credentials.h"
#include "study/directory/definition.h"
#include "study/directory/entries.h"
#include "study/directory/trust.h"
#include "study/fingerprint.h"
#include "study/study.h"

namespace quorra::study {

// What a solver needs to know of a study, without reading TOML.
struct Identity {
  uint64_t study_id = 0;  // random
  std::string name;
  std::string home;  // see Study
  Layout layout;     // as when the study began
  bool tls = false;
  uint64_t client_memory = 0;
  QUORRA_FIELDS(study_id, name, home, layout, tls, client_memory)
};

// A timeline, and those that it was restored from.
struct Lineage {
  std::string secret;
  std::vector<std::string> earlier_timelines;
};

// Names the timeline that has this secret, and reveals nothing of it.
std::string timeline_of(const std::string& secret);

// Everything here throws UserError. Copies are cheap enough, and any thread may use one.
class StudyDirectory {
 public:
  // Opens a study that exists, unless others can change it: see trust.h. For as long as this lives,
  // `path` and path() lead to the folder that was checked, whatever is moved: see held_folder.h.
  explicit StudyDirectory(const std::filesystem::path& path);
  static bool holds_study(const std::filesystem::path& path);
  // Refuses a folder that has files of the user's which a study would overwrite, or take for its
  // own.
  static void check_vacant(const std::filesystem::path& path);
  // Begins a new study, with a new id and secret. The caller keeps others from doing the same.
  static StudyDirectory create(const std::filesystem::path& path, const Study& study) {
    return create(path, study, study.fresh_layout());
  }
  static StudyDirectory create(const std::filesystem::path& path, const Study& study,
                               const Layout& layout);

  // Begins a further directory of a study, from what identity_text() gave on another host.
  static void adopt(const std::filesystem::path& path, const std::string& identity,
                    const Lineage& lineage);
  std::string identity_text() const;

  // Raises the directory to today's format, which earlier releases refuse. Call it before writing
  // what they would take for damage, as any node may. If it is cut short, the next call finishes.
  void migrate() const;
  // If so, any node that runs in it is of an earlier release.
  bool is_of_an_earlier_format() const;

  // Reading falls back on the spares by itself: see spare.h. This also writes again each entry that
  // is lost or damaged, and returns their paths. It leaves alone what it cannot write.
  std::vector<std::filesystem::path> mend() const;
  // Writes the spares afresh, so that a cleaner of old files does not take both copies. The caller
  // keeps other commands from changing the study.
  void renew_spares() const;

  // Records what a newer version of the study's file says of this machine. The layout stays.
  void revise(const Study& study);
  // Those of definition.h. They also leave the solvers the fingerprints of definition().
  void store(const Cache& cache) const;
  void store(const Proposal& proposal) const;
  void withdraw(const Proposal& proposal) const;
  void renew_mesh_fingerprints() const;
  // Keeps a copy of a mesh's file, which has this fingerprint.
  void store_mesh(const std::string& vtu, const MeshFingerprint& fingerprint) const;

  static std::string new_secret();
  // Makes the directory an original, of this timeline. Open it again afterwards. Its nodes may take
  // over the data that those of the earlier timelines left outside it.
  void begin_timeline(const Lineage& lineage) const;
  std::vector<std::string> earlier_timelines() const;
  std::string timeline() const { return timeline_of(secret_); }

  // Since it was opened, the study has been deleted or restored, or another has its path. False if
  // that cannot be told; never throws.
  bool is_gone() const;
  // The same, or another folder has been put in its place, as a backup is. What is at the path must
  // then be left alone. Only for a process that keeps a file in the directory open, since some file
  // systems number a folder afresh when it is not in use.
  bool is_replaced() const;

  // Absolute.
  const std::filesystem::path& path() const { return path_; }
  // Where `entry` really is, with its links followed, if that is not within this directory.
  std::optional<std::filesystem::path> place_outside(const std::filesystem::path& entry) const;
  const Identity& identity() const { return identity_; }
  const Layout& layout() const { return identity_.layout; }
  // The study's id, which all its timelines share, as 16 hexadecimal digits.
  std::string id() const;
  // Without the newline. Never put it in a log or on a command line.
  const std::string& secret() const { return secret_; }
  Credentials credentials() const;
  std::filesystem::path study_file() const { return path_ / Entry::kStudyFile; }
  Definition definition() const { return read_definition(path_); }
  // Has an entry for each place.
  MeshFingerprints mesh_fingerprints() const;
  // `mesh`, with the fingerprint that the study was last started with, and with this directory's
  // copy of that file. On a host that has no copy, it still names the original file.
  MeshSpec recorded_mesh(MeshSpec mesh, uint32_t place) const;
  // Likewise, with this fingerprint.
  MeshSpec recorded_mesh(MeshSpec mesh, const std::optional<MeshFingerprint>& fingerprint) const;
  std::filesystem::path log_file(const std::string& node) const {
    return path_ / Entry::kLogs / (node + ".log");
  }

 private:
  HeldStudy held_;
  std::filesystem::path path_;
  Identity identity_;
  std::string secret_;
  uint64_t folder_inode_;
};

}  // namespace quorra::study
