#pragma once

#include <csignal>
#include <map>
#include <optional>

#include "launcher/files/occupants.h"
#include "platform/os/descriptor.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// Set for a job whose solver may have a /dev/shm of its own.
constexpr char kContainerVariable[] = "QUORRA_JOB_CONTAINER";

// Where one attempt's tripwires are to be, on each of its machines. Nobody can foresee the name.
std::filesystem::path new_place_for_tripwires();

// For the watcher, before the command starts. Throws std::runtime_error if that must not.
void prepare_for_dead_ends(const std::filesystem::path& work_dir, uint32_t claim);

// Notices which dead ends a job tries on this machine, whatever file system they are on. The
// attempt's other watchers here share the tripwires, and the last of them removes them.
class Tripwires {
 public:
  // Throws std::runtime_error.
  Tripwires(std::filesystem::path work_dir, uint32_t claim);
  Tripwires(const Tripwires&) = delete;
  // Records what was tried, for the launcher.
  ~Tripwires();

  // The caller must have blocked this signal, and must leave it to attend().
  static int signal() { return SIGRTMAX; }
  // When that is pending, or either of these can be read, call attend(). They may be negative.
  int listings() const { return listings_.get(); }
  int questions() const { return questions_.get(); }
  // Call it also after this many milliseconds, unless that is negative.
  int patience() const;
  // Once the job has ended it looks for no visitor, which would take a pass over all processes.
  void attend(bool job_has_ended);

 private:
  void record_listings();
  void watch(const study::DeadEnd& dead_end);
  void hear_of(const study::DeadEnd& dead_end);
  void lay(const std::filesystem::path& place);

  std::filesystem::path work_dir_;
  std::vector<study::DeadEnd> dead_ends_;
  Descriptor held_;
  Descriptor listings_;
  Descriptor questions_;
  bool shows_use_ = false;            // see study::UncopiedInputs
  std::optional<Visitors> visitors_;  // only then
  bool has_news_ = false;
  std::map<int, const study::DeadEnd*> by_watch_;                              // of inotify
  std::map<int, std::pair<Descriptor, const study::DeadEnd*>> by_descriptor_;  // of dnotify
};

}  // namespace quorra::launcher
