#pragma once

#include <atomic>
#include <mutex>

#include "api/service/call.h"
#include "estimator/moments/regressor.h"
#include "protocol/ledger/state.h"
#include "study/directory/directory.h"
#include "study/sampling/table.h"
#include "study/study.h"

namespace quorra::api {

// What the study file says, in the forms that the routes need. Thread-safe.
class StudyInfo {
 public:
  StudyInfo(study::Study study, study::Layout layout,
            std::optional<study::StudyDirectory> directory = {})
      : study(std::move(study)), layout(std::move(layout)), directory_(std::move(directory)) {}

  // A leader calls these on its loop, with each published ledger that it answers from.
  void follow(const protocol::LedgerState& ledger) const;
  void set_leading(bool leading) const { leading_ = leading; }

  // The study as it is now, since its mesh, time and units may be corrected while it runs. Only a
  // leader has the ledger's; others read the directory's.
  std::shared_ptr<const study::Study> latest() const;
  // The last two that were asked for are kept. Throws UserError or CorruptData.
  std::shared_ptr<const study::Study> study_of(const protocol::Revision& revision) const;
  // Those of the ledger that was last followed, or of the directory until that has a definition.
  std::shared_ptr<const study::Weights> weights() const;
  std::filesystem::path path() const { return directory_ ? directory_->path() : study.home; }

  // Throws a 404 that lists the fields.
  uint32_t field_named(const std::string& name) const;

  // For a field that has inputs, and some of a scenario's runs in a published manifest. If they
  // are all, only new ones cost time.
  estimator::Regressed regress(uint32_t field, uint32_t scenario, std::span<const RunId> runs,
                               bool are_all) const;

  // launch_order(), which is worked out once for each count.
  std::shared_ptr<const std::vector<RunId>> order(uint32_t runs) const;

  // These may take a second when first called, so keep them off the loops.
  // The body of /v1/study, which is made once for each revision.
  std::shared_ptr<const Buffer> description() const;
  // Has at least `runs` rows, of the ledger that was last followed. If that has no definition yet,
  // they are the directory's, and it throws UserError unless those are the ledger's rows.
  std::shared_ptr<const study::ParameterTable> parameters(uint32_t runs) const;
  // One of those rows, as study::parameters_for_solver() gives it.
  std::string parameters_for_solver(RunId run, uint32_t runs) const;
  // The members `definition` and `table`, by which an answer names where those came from.
  Json name_definition(uint32_t runs) const;
  // The body of /v1/mesh, for the place of this name, or else the study's own.
  std::shared_ptr<const Buffer> mesh(const std::optional<std::string>& place = {}) const;

  const study::Study study;
  const study::Layout layout;
  // About the most that one run's parameters take in an answer.
  const size_t parameter_bytes = study::widest_row(study.design);

 private:
  struct Regressing {
    std::vector<estimator::QuantileOfRun> inputs;
    estimator::Regressor no_runs, longest;  // of the manifests that were asked about
  };

  struct Followed {
    protocol::Revision revision;
    protocol::Rows rows;
  };
  using Parsed = std::pair<uint64_t, std::shared_ptr<const study::Study>>;  // by its digest

  Json describe() const;
  std::shared_ptr<const Followed> followed() const;
  std::shared_ptr<const study::Study> last_started() const;
  // Null if the ledger has no definition, and the directory's lacks its rows.
  std::shared_ptr<const study::Study> study_of_runs() const;

  const std::optional<study::StudyDirectory> directory_;
  mutable std::atomic<bool> leading_ = false;
  mutable std::mutex followed_mutex_;
  mutable std::shared_ptr<const Followed> followed_ = std::make_shared<Followed>();
  mutable std::mutex parsed_mutex_;
  mutable std::array<Parsed, 2> parsed_;
  mutable std::mutex regressing_mutex_;
  mutable std::map<std::pair<uint32_t, uint32_t>, Regressing> regressing_;  // by field and scenario
  mutable std::mutex latest_mutex_;
  mutable std::shared_ptr<const study::Study> latest_ = std::make_shared<study::Study>(study);
  mutable std::string latest_texts_;
  mutable std::mutex parameters_mutex_;
  mutable std::shared_ptr<const study::ParameterTable> parameters_;
  mutable std::shared_ptr<const study::Study> parameters_of_;
  mutable std::mutex name_mutex_;
  mutable std::pair<std::shared_ptr<const study::Study>, uint32_t> named_;  // with so many runs
  mutable Json name_;
  mutable std::mutex description_mutex_;
  mutable std::shared_ptr<const study::Study> described_;
  mutable std::shared_ptr<const Buffer> description_;
  mutable std::mutex order_mutex_;
  mutable std::shared_ptr<const std::vector<RunId>> order_;
  mutable std::mutex mesh_mutex_;
  // By place, each with what it was made from.
  mutable std::map<std::string, std::pair<study::MeshSpec, std::shared_ptr<const Buffer>>> meshes_;
};

// A field's value. JSON has no infinity, so that is "never"; NaN is null.
inline Json value_json(double value) { return value == INFINITY ? Json("never") : Json(value); }

// A number, but only if that reads back as the solver's text.
Json parameter_json(std::string_view text, study::ColumnType type);
// One run's row of those, as an object.
Json parameters_json(const study::ParameterTable& table, RunId run);

}  // namespace quorra::api
