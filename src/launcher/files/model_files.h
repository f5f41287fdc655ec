// The model: all that every attempt is given, and may use. See journal/one-model.md.
#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "launcher/files/code_in_place.h"
#include "launcher/files/package_guard.h"
#include "launcher/files/pasted_paths.h"
#include "launcher/files/tree_plan.h"
#include "protocol/ledger/model.h"

namespace quorra::launcher {

// Calls throw std::filesystem::filesystem_error if the files cannot be read, or UserError.
class ModelFiles {
 public:
  ModelFiles(const study::Study& study, const std::filesystem::path& study_dir);

  const Templates& templates() const { return templates_; }
  PastedPaths& pasted() { return pasted_; }

  // Digests of the command, the variables that have parameters, and the templates. They do not
  // depend on where the study is, on the ends of lines, or on logs and the like.
  protocol::Model without_inputs() const;
  // With those of the scripts, programs and other inputs, as of the last look.
  protocol::Model model();

  enum class Purpose : uint8_t { kServe, kLaunch, kStandIn, kReplay };  // the first needs no inputs
  // The one comparison of these files with the model in an answer of /v1/model, which they are held
  // to from now on. Returns why they may not be used, with the remedy; or nothing.
  std::string objection_to(const nlohmann::json& answer, Purpose purpose = Purpose::kLaunch);
  // Whether the command, a script or a variable names design.table, or a wildcard would take it.
  bool may_open_the_table();
  // For a replay's attempts, after `compared` has raised no objection.
  void hold_like(const ModelFiles& compared);
  // No run has counted, or the user has said that no change so far can alter a result.
  // No run has written what is newer than `idle_since_ns`.
  void accept_changes(std::optional<int64_t> idle_since_ns);
  // From now on the files that are found are added to the ledger's record.
  void record_with(InputRecord::Send send) { record_.send_with(std::move(send)); }
  // The words of an objection, for a `change` such as "terrain.tif was changed".
  std::string refusal(const std::string& change, const std::string& hint = "") const;
  std::string if_the_runs_write(const std::filesystem::path& file) const {
    return guard_.if_the_runs_write(file, uncopied_);
  }

  // The modules and data that runs use where they lie. Throws UserError if they have changed.
  std::vector<study::SharedInput> packages();
  // Records the run's own inputs, and what its solver has reported. It throws nothing.
  void after_a_job(RunId run, bool counted);

  // Call it before an attempt's files are copied. It may throw, and returns a name for the model
  // which stays the same through any change that the user has declared harmless.
  std::string approve() const { return check_ ? check_(false) : ""; }
  // And this after, in case the user was editing them.
  void confirm();
  void approve_with(std::function<std::string(bool has_changed)> check) {
    check_ = std::move(check);
  }
  // What the ledger has. It lacks any input that has been added since runs began.
  void hold_to(protocol::Model recorded, bool has_counted_runs, InputRecord::Entries files = {});
  bool has_counted_runs() const { return has_counted_runs_; }
  // Puts a dead end in the place of each recorded input that has gone, to show whether runs use it.
  void mark_removed(TreePlan& plan);
  // The plan's files that earlier attempts had in another version, or not at all. Such a change is
  // one of the model only if a run uses the file.
  Changes changes_in(const TreePlan& plan, RunId run);
  // So that all are read again.
  void forget();
  // It grows whenever a look finds another model, or the files are forgotten.
  uint64_t changes_seen() const { return changes_seen_; }

 private:
  struct Input {
    uint64_t stamp = 0;
    uint64_t digest = 0;  // or zero, if its text shows that it is no input
    bool is_unsure = false;
    bool may_go = false;  // no text names it, so it may be removed unless a run misses it
    bool operator==(const Input&) const = default;
  };
  using Inputs = std::map<std::string, Input>;
  Inputs look();
  void look_again();
  // What the last look went by. While none of it has changed, another would find the same.
  struct Evidence {
    std::map<std::filesystem::path, uint64_t> files;  // their stamps
    std::map<std::filesystem::path, std::string> links;
    std::map<std::filesystem::path, std::optional<int64_t>> folders;  // of the code in place
    std::chrono::steady_clock::time_point taken;
    bool still_holds() const;
  };
  std::set<std::string> removed_inputs();
  // Those of the model's parts that only lie in a folder that runs use, or lay there, so that their
  // use must decide.
  std::set<std::string> unsure_parts();
  std::string changed_own_input(Purpose purpose);
  // Returns the change, if a place with inputs is new since runs counted, unless it `accepts` that.
  std::string record_shared_places(bool accepts,
                                   std::optional<int64_t> idle_since_ns = std::nullopt);
  PackageGuard::Verdict check_in_place(bool for_solvers, bool accepts = false);
  // Its name in the model, for each of the plan's files that is neither a table nor a result.
  std::map<std::string, std::string> names_in(const TreePlan& plan) const;
  uint64_t digest_as(InputRecord::Kind kind, const std::filesystem::path& file,
                     study::FileState state);
  const Input& read(const std::filesystem::path& file, study::FileState state);

  study::Study study_;
  std::filesystem::path study_dir_;
  Templates templates_;
  PastedPaths pasted_;
  TreeMemory memory_;
  std::optional<CodeInPlace> in_place_{std::in_place, study_, study_dir_};
  std::vector<study::SharedInput> packages_;
  CodeInPlace::Files in_packages_;
  PackageGuard::Found uncopied_;
  InputRecord record_;
  PackageGuard guard_{record_, study_dir_, std::bind_front(&ModelFiles::digest_as, this)};
  int64_t began_ns_ = INT64_MAX;  // if the runs began before the record
  Purpose purpose_ = Purpose::kLaunch;
  // The runs that have a job, and the digests of their own inputs.
  std::map<RunId, std::map<std::string, uint64_t>> at_work_;
  std::map<std::string, std::set<std::filesystem::path>> spelt_;  // by each script that was read
  Inputs sampled_;                                                // by their paths
  // As of the last look: the study's tables, and what the runs are to share.
  std::set<std::filesystem::path> tables_, shared_;
  bool has_counted_runs_ = false;
  bool may_open_table_ = false;
  std::optional<Inputs> inputs_;
  std::optional<protocol::Model> model_;  // of those
  Evidence evidence_;
  uint64_t changes_seen_ = 0;
  Inputs read_;  // by their paths
  std::set<std::string> given_;
  protocol::Model recorded_;
  std::function<std::string(bool)> check_;
};

}  // namespace quorra::launcher
