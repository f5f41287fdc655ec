// A study's directory: all that a process needs in order to find the study and be let in.
//
//   secret           64 hexadecimal digits and a newline; only its owner may read it
//   identity         an Identity, encoded and checksummed; written last when a study is created
//   origin           what tells this directory from a copy: see origin.h
//   restored-from    the earlier timelines, if the study has been restored; one on each line
//   study.toml       the study file, as last started
//   design.csv       likewise the table of parameters that it names, if any
//   group            if the study has been opened to a group, its name (see trust.h)
//   fingerprint      of the study's [mesh], if it has one: a MeshFingerprint, encoded
//   meshes/          a copy of the file that [mesh] names, called after that fingerprint
//   coordinators/    a file for each: its address, then its HTTP URL, on one line (see contacts.h)
//   witness/         the high-water mark: see high_water_mark.h
//   launcher/        see launcher/ending.h
//   runs/RUN/N/      the work directory and log of a run's N-th attempt
//   roster/, locks/  which nodes there should be, and which are running (cluster/roster/roster.h)
//   logs/NAME.log    each node's log
//   nodes/NAME/      each node's own data, unless it was put on another disk. Only these may be
//                    lost or rolled back.
//
// Hosts may share one directory, or each have their own, which `quorra server` makes.
//
// A study's *timeline* is its history under one secret. A copy of the directory yields no secret
// until it has begun a timeline of its own, so the two can never serve as one study.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/os/credentials.h"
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

// A timeline, and those that it was copied or restored from.
struct Lineage {
  std::string secret;
  std::vector<std::string> earlier_timelines;
};

// Names the timeline that has this secret, and reveals nothing of it.
std::string timeline_of(const std::string& secret);

// Everything here throws UserError. Copies are cheap enough, and any thread may use one.
class StudyDirectory {
 public:
  // Opens a study that exists, unless others can change it: see trust.h.
  explicit StudyDirectory(const std::filesystem::path& path);
  static bool holds_study(const std::filesystem::path& path);
  // Begins a new study, with a new id and secret. The caller keeps others from doing the same.
  static StudyDirectory create(const std::filesystem::path& path, const Study& study);

  // Records a newer version of the study's file. The layout stays as it is.
  void revise(const Study& study);
  // The part of that which a host with a copy of the directory needs.
  void store_texts(const std::string& study, const std::string& table) const;
  void store_mesh_fingerprint(const std::optional<MeshFingerprint>& mesh) const;
  // Keeps a copy of a mesh's file, which has this fingerprint.
  void store_mesh(const std::filesystem::path& file, const MeshFingerprint& fingerprint) const;

  static std::string new_secret();
  // Makes the directory an original, of this timeline. Open it again afterwards. Its nodes may take
  // over the data that those of the earlier timelines left outside it.
  void begin_timeline(const Lineage& lineage) const;
  std::vector<std::string> earlier_timelines() const;
  // For a copy, that of its original.
  std::string timeline_on_disk() const;
  std::string timeline() const { return timeline_of(secret_); }
  bool is_copy() const { return is_copy_; }
  // Says what to do with a copy.
  void require_original() const;
  // Since it was opened, the directory has been deleted, restored or given to another study. What
  // is at its path must then be left alone. False if that cannot be told; never throws.
  bool is_replaced() const;

  // Absolute.
  const std::filesystem::path& path() const { return path_; }
  // Where `entry` really is, with its links followed, if that is not within this directory.
  std::optional<std::filesystem::path> place_outside(const std::filesystem::path& entry) const;
  const Identity& identity() const { return identity_; }
  const Layout& layout() const { return identity_.layout; }
  // The study's id, which all its timelines share, as 16 hexadecimal digits.
  std::string id() const;
  // Without the newline. Never put it in a log or on a command line. For a copy it is a random one,
  // which nobody accepts.
  const std::string& secret() const { return secret_; }
  Credentials credentials() const;
  std::filesystem::path study_file() const { return path_ / "study.toml"; }
  std::filesystem::path table_file() const { return path_ / "design.csv"; }
  std::string study_text() const;
  std::optional<MeshFingerprint> mesh_fingerprint() const;
  // `mesh`, with the fingerprint that the study was last started with, and with this directory's
  // copy of that file. On a host that has no copy, it still names the original file.
  MeshSpec recorded_mesh(MeshSpec mesh) const;
  std::filesystem::path log_file(const std::string& node) const {
    return path_ / "logs" / (node + ".log");
  }

 private:
  std::filesystem::path path_;
  Identity identity_;
  bool is_copy_;
  std::string secret_;
};

}  // namespace quorra::study
