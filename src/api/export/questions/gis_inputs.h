// The layers and rasters that a question names. GDAL reads them, in bindings/python/quorra/feed.
// Everything here throws UserError, and adds to `notes` whatever the answer's reader must know.
#pragma once

#include <map>

#include "api/export/questions/question.h"
#include "study/directory/cell_measure.h"
#include "study/mesh/cutting.h"

namespace quorra::api {

struct Features {
  std::vector<std::string> names;
  std::vector<study::Piece> pieces;                    // by cell
  std::vector<double> on_mesh;                         // the share of each that is
  std::map<std::string, std::vector<double>> columns;  // NaN where a feature has no value
  std::vector<std::string> all_columns;
};

// Those of the question's `gauges` or `at`, with any of the `columns` that its layer has.
Features read_features(const Question& question, const study::PlaceSpec& place,
                       const std::vector<std::string>& columns, std::vector<std::string>& notes);
Features gauges_as_features(const study::FieldSpec& field);

// A value for each cell, or NaN, from what follows `--data NAME=`.
study::CellMeasure read_cell_data(const std::string& source, const study::PlaceSpec& place,
                                  std::vector<std::string>& notes);

}  // namespace quorra::api
