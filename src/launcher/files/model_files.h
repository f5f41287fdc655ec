// The model: all that every attempt is given, and may use. See journal/one-model.md.
#pragma once

#include <chrono>
#include <functional>

#include "launcher/files/code_in_place.h"
#include "launcher/files/first_versions.h"
#include "launcher/files/package_guard.h"
#include "launcher/files/pasted_paths.h"
#include "launcher/files/tree_plan.h"
#include "protocol/ledger/model.h"

namespace quorra::launcher {

// Calls throw std::filesystem::filesystem_error if the files cannot be read, or UserError.
class ModelFiles {
 public:
  ModelFiles(const study::Study& study, const std::filesystem::path& study_dir,
             bool is_a_launchers = false);

  const Templates& templates() const { return templates_; }
  PastedPaths& pasted() { return pasted_; }

  // Digests of the command, the variables that have parameters, and the templates. They do not
  // depend on where the study is, on the ends of lines, or on logs and the like.
  protocol::Model without_inputs() const;
  // With those of the scripts, programs and other inputs, as of the last look.
  protocol::Model model();
  // Those of its parts that only lie in a folder that runs use, or lay there, so that their use
  // must decide.
  std::set<std::string> unsure_parts();
  // The modules and data that runs use where they lie. Throws UserError if they have changed.
  std::vector<study::SharedInput> packages();
  // Takes note of what the runs have written in those packages. It throws nothing.
  void after_a_counted_job(int64_t run_began_ns);
  void after_the_last_job();

  // Call it before an attempt's files are copied. It may throw, and returns a name for the model
  // which stays the same through any change that the user has declared harmless.
  std::string approve() const { return check_ ? check_(false) : ""; }
  // And this after, in case the user was editing them.
  void confirm();
  void approve_with(std::function<std::string(bool has_changed)> check) {
    check_ = std::move(check);
  }
  // What the ledger has. It lacks any input that has been added since runs began.
  void hold_to(protocol::Model recorded, bool has_counted_runs) {
    recorded_ = std::move(recorded);
    has_counted_runs_ = has_counted_runs;
  }
  bool has_counted_runs() const { return has_counted_runs_; }
  // As of the last call of packages(). Then a file that appears in one may be the user's.
  bool is_learning() const { return check_ && guard_.is_learning(); }
  // Puts a dead end in the place of each recorded input that has gone, to show whether runs use it.
  void mark_removed(TreePlan& plan);
  // The plan's files that earlier attempts had in another version, or not at all. Such a change is
  // one of the model only if a run uses the file.
  Changes changes_in(const TreePlan& plan);
  // So that all are read again.
  void forget();
  // It grows whenever a look finds another model, or the files are forgotten.
  uint64_t changes_seen() const { return changes_seen_; }

 private:
  struct Input {
    study::FileState state;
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
    std::map<std::filesystem::path, std::optional<study::FileState>> files;
    std::map<std::filesystem::path, std::string> links;
    std::map<std::filesystem::path, std::optional<int64_t>> folders;  // of the code in place
    std::chrono::steady_clock::time_point taken;
    bool still_holds() const;
  };
  std::set<std::string> removed_inputs();
  // Its name in the model, for each of the plan's files that is neither a table nor a result.
  std::map<std::string, std::string> names_in(const TreePlan& plan) const;
  uint64_t digest_of_data(const std::filesystem::path& file, study::FileState state);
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
  PackageGuard guard_{study_.home, study_dir_, [this](const auto& file, study::FileState state) {
                        return digest_of_data(file, state);
                      }};
  // As of the last look: the study's tables, and what the runs are to share.
  std::set<std::filesystem::path> tables_, shared_;
  bool has_counted_runs_ = false;
  std::optional<Inputs> inputs_;
  std::optional<protocol::Model> model_;  // of those
  Evidence evidence_;
  uint64_t changes_seen_ = 0;
  Inputs read_;  // by their paths
  std::set<std::string> given_;
  FirstVersions first_versions_{study_dir_};
  protocol::Model recorded_;
  std::function<std::string(bool)> check_;
};

}  // namespace quorra::launcher
