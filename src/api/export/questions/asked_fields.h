// A question, as the study that would have answered it from the start. So every kind of file takes
// the answer as it takes any study's maps.
#pragma once

#include "api/export/export.h"
#include "api/export/questions/gis_inputs.h"
#include "api/export/questions/saltelli.h"
#include "study/study.h"

namespace quorra::api {

// How one field of the answer is made, within each run.
struct AskedField {
  enum class Kind : uint8_t {
    kMap,             // in each cell
    kWorstOfFeature,  // the worst of the cells that each feature touches
    kTotalOfFeature,  // each cell adds its share
    kTotal,           // over the whole place
  };
  // One of the formula's names. It is a kept field, or else a number for each piece, or else a
  // parameter.
  struct Operand {
    std::optional<size_t> kept;
    std::function<double(const study::Piece&)> of_piece;  // NaN where there is no data
  };

  study::FieldSpec field;
  Kind kind = Kind::kMap;
  study::Formula formula;  // with any other asked expressions written out
  std::vector<Operand> operands;
  std::vector<study::FieldSpec> kept;
  std::string sum;  // the name of its sum over the features, if that is asked for

  bool is_plain() const { return kept.front().name == field.name; }  // the kept field itself
  bool is_rounded() const;
  bool has_data_at(const study::Piece& piece) const;
};

struct AskedStudy {
  // Reads the files that the options name. Throws UserError.
  AskedStudy(const study::Study& real, const study::Layout& stored, const ExportOptions& options);
  AskedStudy(const AskedStudy&) = delete;

  // The field, or the one that it is the sum of. Null if there is none.
  const AskedField* find(const std::string& name) const;

  study::Study study;  // has only the fields that are to be written
  study::Layout layout;
  std::vector<AskedField> fields;  // those, and any that only the condition needs
  std::optional<study::Formula> condition;
  std::optional<SaltelliDesign> saltelli;
  std::optional<Features> features;
  uint32_t place_of_features = 0;  // in `study`
  std::map<std::string, study::CellMeasure> cell_data;
  std::vector<std::string> worst_ends;  // such as "load: highest", wherever the answer needs one
  std::vector<std::string> notes;       // for the answer's warning
};

// Whether the options need an AskedStudy. A table of the study's own totals does too.
bool is_a_question(const study::Study& study, const ExportOptions& options);

}  // namespace quorra::api
