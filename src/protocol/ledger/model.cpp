#include "protocol/ledger/model.h"

#include <algorithm>

#include "protocol/ledger/recorded_files.h"

namespace quorra::protocol {
namespace {

bool changes_file(const Model& model, const ModelPart& file, bool replaces) {
  const auto known = std::ranges::lower_bound(model, file.name, {}, &ModelPart::name);
  if (known == model.end() || known->name != file.name) return file.digest != 0;
  return replaces && known->digest != file.digest;
}

bool has_only_files(const UseModel& use) {
  return !use.model.empty() && recorded_files(use.model).size() == use.model.size();
}

}  // namespace

std::span<const ModelPart> recorded_files(const Model& model) {
  return {model.begin(), std::ranges::find_if_not(model, [](const ModelPart& part) {
            return part.name.starts_with(kFileMark);
          })};
}

Model fixed_parts(const Model& model) {
  return {model.begin() + std::ssize(recorded_files(model)), model.end()};
}

bool ModelHistory::would_change(const UseModel& use, uint32_t counted, size_t running) const {
  if (versions_.empty()) return !has_only_files(use);
  const Model& last = versions_.back().model;
  if (!has_only_files(use))
    return use.model != fixed_parts(last) && (use.is_same || counted + running == 0);
  return std::ranges::any_of(
      use.model, [&](const ModelPart& file) { return changes_file(last, file, use.is_same); });
}

void ModelHistory::apply(const UseModel& use, uint32_t counted, size_t running) {
  if (!would_change(use, counted, running)) return;
  Model model;
  if (has_only_files(use)) {
    Model& last = versions_.back().model;
    std::ranges::set_union(use.is_same ? use.model : last, use.is_same ? last : use.model,
                           std::back_inserter(model), {}, &ModelPart::name, &ModelPart::name);
    std::erase_if(model, [](const ModelPart& part) {
      return part.digest == 0 && part.name.starts_with(kFileMark);
    });
    last = std::move(model);
    return;
  }
  if (!versions_.empty()) {
    Model& last = versions_.back().model;
    std::ranges::copy(recorded_files(last), std::back_inserter(model));
    last = fixed_parts(last);
  }
  std::ranges::copy(use.model, std::back_inserter(model));
  if (counted + running == 0 && !use.is_same) versions_.clear();
  versions_.push_back({std::move(model), counted});
}

}  // namespace quorra::protocol
