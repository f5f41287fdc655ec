#pragma once

#include <functional>
#include <map>

#include "client/derived.h"
#include "client/solver_group.h"
#include "protocol/ledger/entry.h"
#include "study/directory/directory.h"

namespace quorra::client {

// All that one MPI rank works out from what its solver sends: expressions, totals, derived fields,
// the steps of a field that is sent by time, and what holds after the run's end.
//
// Each field is a node, which is worked out as soon as all its inputs have come. What happens
// depends only on the order of the sends, which the ranks have agreed on, and never on the values.
// So all ranks make the same calls to the Outlet. Every method that is not const is collective, but
// restore(), and throws SharedFailure.
//
// If the run leaves out some of a place's cells, all values on that place end with one more, on
// every rank. It stands for each cell outside the footprint, and is worked on like any other.
// A send may lack it only if adds_outside().
class Workings {
 public:
  // These are collective too, but for `directory`.
  struct Outlet {
    // Refuses values that are not finite, and keeps them if they are a step of a kept field.
    std::function<void(Send, study::CellValues)> pass_on;
    std::function<void(uint32_t field, uint32_t step, study::CellValues)> keep;
    std::function<const study::StudyDirectory&()> directory;
  };

  // `layout` and `group` must outlive this object. Values that wait for a later field's may take
  // about `memory_bytes` on the average rank.
  Workings(const study::Layout& layout, SolverGroup& group, uint64_t memory_bytes, Outlet outlet);

  // Call it before any take() on that place, with ids that have been checked.
  void attach_place(uint32_t place, std::span<const int64_t> cell_ids, uint64_t cells_outside);
  // Takes a solver's send, which has been checked and passed on.
  void take(Send send, study::CellValues values);
  // The solver has said that the run is over. Afterwards, every slab has been kept.
  // Returns false if every step was sent as a step, so that the run is surely whole.
  bool finish(const StepOrder& order);
  // Collective. Reads the fields' times, unless the run has them already.
  void agree_on_times();
  // Only after that, or after a finish() that returned true.
  const TimesOfSources& times() const;

  // Whether this source's sends need not be copied just to end with the value outside a footprint.
  bool adds_outside(uint32_t source) const;
  // Whether a map could depend on a send of this source between its last and `time`.
  bool needs_sends_before(uint32_t source, double time) const;
  // Layout::kept_as(), without the search.
  std::optional<uint32_t> kept_as(uint32_t source) const { return nodes_[source].field; }
  // What it has used of a study's times and meshes. They can be edited, so runs must agree on them.
  std::vector<protocol::PlaceMesh> declarations() const;

  // The running state, between two calls. restore() needs a new object with the same layout and
  // ids, and throws UserError if the mesh has been edited since.
  Bytes save() const;
  void restore(ByteView saved);

 private:
  struct Sample {
    When when;
    study::CellValues values;
  };
  struct Held {
    When when;
    std::vector<double> values;
    QUORRA_FIELDS(when, values)
  };
  // The layout's sources, and then its derived fields.
  struct Node {
    std::string name;
    uint32_t place = 0;
    const study::Source* source = nullptr;
    std::optional<uint32_t> field;  // if it is kept
    std::optional<Derived> derived;
    std::vector<Node*> inputs;  // null for a measure of the cells
    std::vector<Node*> users;
    study::Formula::DryMarks marks{};

    uint64_t made = 0;                         // samples so far
    uint64_t taken = 0;                        // of each input's, or 1 of those that last
    bool lasts = false;                        // its one sample goes with every step and time
    std::vector<Held> held;                    // its latest samples, but for `current`
    uint32_t steps_kept = 0;                   // if it is sent by time
    std::optional<Sample> current;             // while its users are being told
    std::vector<study::CellValues> arguments;  // from its inputs, for its next sample
    std::vector<double> result;                // of its formula; or what holds after the end
    QUORRA_FIELDS(made, taken, lasts, held, steps_kept)

    Sample sample(uint64_t index) const;
    void evaluate(size_t first_cell, std::span<double> out) const;
    // How many of its latest samples will be wanted again.
    uint64_t needed(bool is_timed) const;
  };
  struct Cells {
    size_t count = 0;      // of this rank's values
    uint64_t in_run = 0;   // over all ranks
    uint64_t outside = 0;  // the place's other cells
    std::map<std::string, std::vector<double>> measures;
    std::vector<size_t> ghosts;  // ascending
  };

  void note_measured(const protocol::PlaceMesh& measure);
  void publish(Node& node, Sample sample);
  void hold(Node& node, Sample sample);
  void release(Node& node, uint64_t needed);
  void advance(Node& node);
  void check_is_even_outside(const Node& node) const;
  void compute(Node& node, When when);
  double sum(const Node& node);
  void keep_steps_up_to(Node& node, Sample sample);
  void conclude(Node& node);
  void close(Node& node, std::vector<bool>& closed);
  uint32_t index_of(const Node& node) const { return &node - nodes_.data(); }

  const study::Layout& layout_;
  SolverGroup& group_;
  const uint64_t memory_bytes_;
  const Outlet outlet_;
  std::vector<Node> nodes_;
  std::vector<Cells> cells_;  // by place
  std::vector<double> scratch_;
  TimesOfSources times_;  // empty until they are needed
  std::vector<protocol::PlaceMesh> measured_;
  uint64_t waiting_cells_ = 0;  // beyond one sample of each node, over all ranks
};

}  // namespace quorra::client
