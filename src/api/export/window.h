// The part of a study's grids to which an export is cut down.
#pragma once

#include <array>

#include "study/study.h"

namespace quorra::api {

// Some rows and columns of a grid of two axes.
struct Window {
  std::array<uint64_t, 2> first, size;  // x first
  uint64_t columns;                     // of the whole grid

  // The id in the study of the window's own n-th cell.
  uint64_t id_of(uint64_t cell) const {
    return (first[1] + cell / size[0]) * columns + first[0] + cell % size[0];
  }
  // The API's `box` for some of its own cells, which must make whole rows.
  std::string box_of(uint64_t first_cell, uint64_t cells) const;
};

struct WindowedStudy {
  study::Study study;  // in which each place that has a window is a grid of that alone
  std::vector<std::optional<Window>> windows;  // by place
};

// Keeps the cells whose centres lie within `bounds`: the least x and y, and then the greatest, or
// none for all. It cuts down each grid of two axes on which one of the `fields` lies. Throws
// UserError if there is no such grid, or nothing is left of one.
WindowedStudy cut_down_to_window(const study::Study& study,
                                 const std::vector<study::FieldSpec>& fields,
                                 const std::vector<double>& bounds);

}  // namespace quorra::api
