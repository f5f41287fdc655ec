// The model: all that every attempt is given, and may use. See journal/one-model.md.
#pragma once

#include <functional>

#include "launcher/pasted_paths.h"
#include "launcher/tree_plan.h"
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

  // Call it before an attempt's files are copied. It may throw, and returns a name for the model
  // which stays the same through any change that the user has declared harmless.
  std::string approve() const { return check_ ? check_(false) : ""; }
  // And this after, in case the user was editing them.
  void confirm();
  void approve_with(std::function<std::string(bool has_changed)> check) {
    check_ = std::move(check);
  }
  // So that all are read again.
  void forget();

 private:
  struct Input {
    study::FileState state;
    uint64_t digest = 0;  // or zero, if its text shows that it is no input
    bool operator==(const Input&) const = default;
  };
  using Inputs = std::map<std::string, Input>;
  Inputs look();
  void add(const std::string& name, const std::filesystem::path& file, study::FileState state,
           Inputs& found) const;
  void add_programs(Inputs& found) const;

  study::Study study_;
  std::filesystem::path study_dir_;
  Templates templates_;
  PastedPaths pasted_;
  TreeMemory memory_;
  std::optional<Inputs> inputs_;
  std::function<std::string(bool)> check_;
};

}  // namespace quorra::launcher
