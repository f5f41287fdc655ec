// Works out a question from the kept values, for an export (journal/later-questions.md).
#pragma once

#include "api/export/questions/summary.h"
#include "api/export/questions/tally.h"

namespace quorra::api {

// Its methods are called once each, in this order. They throw UserError if the question is at
// fault, and else std::runtime_error.
class Answer {
 public:
  // All three outlive it. `study` is the ledger's.
  Answer(const study::StudyDirectory& directory, const study::Study& study,
         const ExportOptions& options);

  // What the contents are to be planned from.
  const study::Study& study() const { return asked_.study; }
  const study::Layout& layout() const { return asked_.layout; }

  // The contents have their epoch and all its runs. Leaves those that meet the condition, and adds
  // their weights, and all that the file says of the question. `weights` are those of the contents'
  // study.
  void prepare(Contents& contents, study::Weights& weights, ApiClient& client, const Hurry& hurry);

  void write(const Contents& contents, MapFile& file);

 private:
  // Gets the features of each pass, or one feature 0 for a total, step after step.
  using TakeTally =
      std::function<void(uint32_t step, std::span<const uint32_t> features, const Tally&)>;
  using TakeSum = std::function<void(uint32_t step, const Tally&)>;  // as feature 0

  void apply_condition(Contents& contents, study::Weights& weights);
  RunFigures total_of_each_run(const AskedField& asked, const std::string& name);
  void find_nearest(Contents& contents);
  void describe(Contents& contents) const;
  // Gives `take` the tallies of each step, and then `take_sum` their sum over the features.
  void add_up(const AskedField& asked, StepRange steps, const TakeTally& take,
              const TakeSum& take_sum);
  // One for each step. Without `pieces`, every cell is part of feature 0.
  std::vector<Tally> tallies_of(const AskedField& asked, StepRange steps,
                                std::optional<std::span<const study::Piece>> pieces);
  void write_map(const AskedField& asked, const SummaryPlan& plan, MapFile& file);
  void write_tallies(const AskedField& asked, const SummaryPlan* plan, const SummaryPlan* of_sum,
                     MapFile& file);

  const study::StudyDirectory& directory_;
  const study::Study& real_;
  const ExportOptions& options_;
  AskedStudy asked_;
  std::optional<KeptRuns> runs_;
  std::optional<Years> years_;
  study::ParameterTable parameters_;  // of every run of the design
  size_t design_runs_ = 0;
  std::set<std::string> narrowed_;  // the fields that float32 has rounded
  double done_ = 0, part_ = 1;      // shares of the work: what is done, and the present scan
};

}  // namespace quorra::api
