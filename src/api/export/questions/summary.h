// The maps of an asked field, from its series, by the arithmetic that ranks use for kept fields.
#pragma once

#include "api/export/block_layers.h"
#include "api/export/questions/years.h"
#include "api/service/layers.h"
#include "study/dry_value.h"

namespace quorra::api {

// What the runs weigh in one scenario, with one set of weights. `split` is as in Block.
RunWeights weights_in(const Contents& contents, const study::Field& field, size_t split,
                      bool of_change = false);

// What is read from each series of a field. Immutable, so several threads may share it.
struct SummaryPlan {
  // `has_bounds` says whether its series do, and `rounded` is as in MapQuestion.
  SummaryPlan(const Contents& contents, const study::FieldSpec& field, const KeptRuns& runs,
              bool has_bounds, bool rounded);

  struct Part {
    size_t split;
    bool of_change;
    estimator::Weighting weighting;
    Layers layers;
    LayerPlan reads;  // that give those
  };

  const Contents& contents;
  const study::FieldSpec& field;
  const KeptRuns& runs;
  const bool has_bounds;
  const study::Absence absence;
  std::vector<Part> parts;
  // If the question has them.
  const SaltelliDesign* saltelli = nullptr;
  const Years* years = nullptr;
};

// Some cells of each of a field's maps, at some steps. A cell that is given no series has NaN.
class Sheet {
 public:
  // Its `cells` are numbered through the steps. Only a sheet `with_values` holds each run's.
  Sheet(const SummaryPlan& plan, size_t cells, bool with_values);

  // Takes series, for one thread. Several may fill different cells of a sheet at once.
  using Pen = std::function<void(size_t cell, const Series&)>;
  Pen pen();

  void write(MapFile& file, StepRange steps, size_t first_cell);

 private:
  template <class Real, class Reader>
  class Filler;

  template <class Real>
  void put(Bytes& rows, size_t row, size_t cell, Real value) const;
  template <class Real>
  Pen with_total_indices(Pen pen);
  void write_total_indices(Block block, MapFile& file) const;

  const SummaryPlan& plan_;
  const size_t cells_;
  std::vector<Bytes> maps_;  // for each part, as /v1/maps lays them out
  Bytes indices_;            // as [scenario][input][estimate or margin][cell]
  Bytes values_;             // as [run][cell]
};

}  // namespace quorra::api
