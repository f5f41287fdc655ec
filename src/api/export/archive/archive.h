// Reads a NetCDF export, such as maps.nc, without its study (journal/archives.md).
#pragma once

#include "api/export/flat_maps.h"

namespace quorra::api {

// Everything throws UserError, or else std::exception if the file makes no sense. One thread at a
// time may use it, and any MapFile.
class Archive {
 public:
  // Reads all of the file, and refuses it unless it is as it was written.
  explicit Archive(const std::filesystem::path& file);

  // These have only the file's fields, percentiles and thresholds.
  const study::Study& study() const { return study_; }
  const study::Layout& layout() const { return layout_; }
  const std::vector<std::optional<Window>>& windows() const { return windows_; }
  bool names_runs() const { return description_.at("names_runs"); }
  bool has_total_indices() const { return description_.value("has_total_indices", false); }
  bool lacks(const std::string& variable) const;
  // Nothing for a grid, or if the mesh could not be read when the file was written.
  std::optional<study::Mesh> mesh(uint32_t place) const;

  // The contents are planned from study(), or from a window of it. Adds all that is of the epoch,
  // and refuses them if the file lacks one of their maps.
  void complete(Contents& contents) const;
  // For such contents.
  void write(const Contents& contents, MapFile& file) const;
  // Of one of their maps, as [step][cell] in the field's precision.
  Bytes read(const Contents& contents, const FlatMap& map, const Block& block) const;

 private:
  struct File {
    explicit File(const std::filesystem::path& path);
    File(const File&) = delete;
    ~File();
    int id = -1;
  };

  // False if the archive's group has no such variable. `type` is NetCDF's.
  bool read_whole(const std::string& name, int type, auto& values) const;
  void check_size(const study::FieldSpec& field) const;
  int variable_named(const std::string& name) const;
  // The map's place along each of its variable's axes in the file.
  std::vector<size_t> place_of(const Contents& contents, const FlatMap& map) const;
  study::ParameterTable parameters(const std::string& prefix, size_t runs) const;
  std::vector<double> at_gauges(const Contents& contents, const study::FieldSpec& field) const;
  Bytes of_each_run(const Contents& contents, const study::FieldSpec& field, const char* suffix,
                    std::vector<size_t> before, size_t after) const;
  void write_totals(const Contents& contents, MapFile& file) const;
  void write_gauges(const Contents& contents, const study::FieldSpec& field, MapFile& file) const;

  const std::filesystem::path path_;
  const File file_;
  int group_ = 0;
  nlohmann::json description_;
  study::Study study_;
  study::Layout layout_;
  std::vector<std::optional<Window>> windows_;
};

}  // namespace quorra::api
