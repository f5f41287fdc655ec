// The model is what turns a run's parameters into its values, as far as Quorra can see it: the
// command, the templates and the other inputs. The ledger has their digests, so that two do not mix
// in one map.
#pragma once

#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::protocol {

struct ModelPart {
  std::string name;  // a key of the study file, or a file in the work directory
  uint64_t digest = 0;
  auto operator<=>(const ModelPart&) const = default;
  QUORRA_FIELDS(name, digest)
};

using Model = std::vector<ModelPart>;  // ascending

constexpr size_t kMostModelParts = 1000;
constexpr size_t kLongestPartName = 200;
// How the name begins of a file that is no template. A model that covers those has the second too.
constexpr char kInputPart[] = "the input ";
constexpr char kOtherInputs[] = "the input of another name";

// An operation. It says what runs are launched from. Once a model is recorded and a run has counted
// or is running, another is valid only if the user has said that it is the same.
struct UseModel {
  Model model;
  bool is_same = false;
  QUORRA_FIELDS(model, is_same)
};

class ModelHistory {
 public:
  struct Version {
    Model model;
    uint32_t runs_before = 0;  // in the manifest when it was recorded
    QUORRA_FIELDS(model, runs_before)
  };

  // `counted` and `running` are numbers of runs.
  void apply(const UseModel& use, uint32_t counted, size_t running);
  bool would_change(const UseModel& use, uint32_t counted, size_t running) const;
  // Oldest first. The user has said of each that it is the same as the one before.
  const std::vector<Version>& versions() const { return versions_; }
  QUORRA_FIELDS(versions_)

 private:
  std::vector<Version> versions_;
};

}  // namespace quorra::protocol
