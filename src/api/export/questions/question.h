// What an export asks of the kept fields, beyond the study's own maps (docs/guide/questions.md).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace quorra::api {

// Each member is the option of `quorra export` that has its name.
struct Question {
  std::string where;
  std::vector<std::string> expressions, totals;  // each is NAME=TEXT
  std::vector<std::string> data;                 // each is NAME=FILE
  std::vector<std::string> gauges;               // each is NAME=X,Y
  std::filesystem::path at;
  std::string layer, id;  // of that file; empty: its only layer, and the usual column
  std::vector<std::string> add_up;
  std::vector<std::string> low_is_worse, high_is_worse;
  bool which_run = false;
  std::string nearest;
  bool saltelli = false;
  std::string annual_maxima;

  bool has_features() const { return !at.empty() || !gauges.empty(); }
  bool empty() const {
    return where.empty() && expressions.empty() && totals.empty() && !has_features() &&
           !which_run && nearest.empty() && !saltelli && annual_maxima.empty();
  }
};

}  // namespace quorra::api
