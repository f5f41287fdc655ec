#pragma once

#include <map>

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

  // When either can be read, call attend(). They may be negative.
  int listings() const { return listings_.get(); }
  int questions() const { return questions_.get(); }
  void attend();

 private:
  void record_listings();
  int watch(const std::filesystem::path& path, uint32_t events);
  void lay(const std::filesystem::path& place);

  std::filesystem::path work_dir_;
  std::vector<study::DeadEnd> dead_ends_;
  Descriptor held_;
  Descriptor listings_;
  Descriptor questions_;
  bool has_news_ = false;
  std::map<int, const study::DeadEnd*> folders_;
};

}  // namespace quorra::launcher
