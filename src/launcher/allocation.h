// The batch systems that Quorra knows, and the allocation that one of them has given this process.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "platform/os/process.h"

namespace quorra::launcher {

struct NodeCores {
  std::string name;
  uint32_t cores = 0;
  bool operator==(const NodeCores&) const = default;
};

// All that differs between batch systems. To add one, add an entry to the table in allocation.cpp.
struct BatchSystem {
  using Time = std::chrono::system_clock::time_point;

  const char* name;
  const char* node_variable;  // set in its jobs, and only there
  const char* id_variable;
  // Each is given the value of node_variable. `nodes` throws UserError.
  std::vector<NodeCores> (*nodes)(const std::string& value);
  std::optional<Time> (*end)(const std::string& value, const std::string& id);
  const char* remote_shell;        // runs a command line on {host}
  const char* launch;              // the default of runs.packed.launch
  const char* inherited_settings;  // a pattern for the job's variables that would mislead `launch`
  Environment settings;            // for `launch`
};

// The one whose job this process is in, or null.
const BatchSystem* present_batch_system();

struct Allocation {
  const BatchSystem* system = nullptr;  // null if there is no allocation, and so no nodes
  std::string name;                     // such as "Slurm-1234"; fit for a file's name
  std::vector<NodeCores> nodes;
  std::string this_node;  // empty if we are on none of them, as under salloc on a login node
  std::optional<BatchSystem::Time> end;
  uint32_t gpus_per_node = 0;  // the fewest that it has on any node, if the batch system says
};

// Overrides what the batch system says of the allocation's end. Seconds since 1970.
constexpr char kEndVariable[] = "QUORRA_ALLOCATION_END";

// Throws UserError if there is none.
Allocation present_allocation();

// Whether this process is in a Slurm job that has been given notice.
bool allocation_is_preempted();

// Without the user's habits for listing and cancelling, which could hide jobs or change a format.
Environment for_slurm_queries(Environment environment);

// Each line is a node's name, alone for one core, or followed by a number of cores.
std::vector<NodeCores> read_node_file(const std::string& text);
// Slurm's "72(x2),36" is 72, 72 and 36.
std::vector<uint32_t> read_slurm_counts(const std::string& text);
// "[[[days-]hours:]minutes:]seconds"; nothing for any other text, such as "UNLIMITED".
std::optional<std::chrono::seconds> read_duration(const std::string& text);

}  // namespace quorra::launcher
