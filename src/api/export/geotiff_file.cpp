// An uncompressed TIFF with a band for each map at each step. Every value's offset is then known
// beforehand, so blocks can be written in the order in which they arrive, which libtiff forbids.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <map>
#include <pugixml.hpp>
#include <sstream>

#include "api/export/draft.h"
#include "api/export/resampling.h"
#include "api/export/whole_maps.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

constexpr size_t kStripBytes = 1 << 18;
constexpr size_t kPixelsInPanel = 1 << 25;
constexpr uint64_t kHeaderBytes = 16;
constexpr uint64_t kMostClassicBytes = uint64_t{4000} * 1000 * 1000;  // with room for the tags

enum Tag : uint16_t {
  kWidth = 256,
  kHeight = 257,
  kBitsPerSample = 258,
  kCompression = 259,
  kPhotometric = 262,
  kStripOffsets = 273,
  kSamplesPerPixel = 277,
  kRowsPerStrip = 278,
  kStripByteCounts = 279,
  kPlanarConfiguration = 284,
  kExtraSamples = 338,
  kSampleFormat = 339,
  kPixelScale = 33550,
  kTiePoint = 33922,
  kGeoKeys = 34735,
  kGeoText = 34737,
  kGdalMetadata = 42112,
  kGdalNoData = 42113,
};

template <class T>
constexpr uint16_t kTypeOf = std::is_same_v<T, char>       ? 2
                             : std::is_same_v<T, uint16_t> ? 3
                             : std::is_same_v<T, uint32_t> ? 4
                             : std::is_same_v<T, double>   ? 12
                                                           : 16;

void append(std::string& bytes, uint64_t number, size_t width) {
  static_assert(std::endian::native == std::endian::little);
  bytes.append(reinterpret_cast<const char*>(&number), width);
}

// The image file directory. `big` means BigTIFF, whose offsets have 64 bits.
class Directory {
 public:
  explicit Directory(bool big) : width_(big ? 8 : 4) {}

  template <class T>
  void set(Tag tag, const std::vector<T>& values) {
    const auto* const first = reinterpret_cast<const char*>(values.data());
    if (!values.empty())
      tags_[tag] = {kTypeOf<T>, values.size(), {first, values.size() * sizeof(T)}};
  }
  void set_text(Tag tag, const std::string& text) {
    set(tag, std::vector<char>(text.c_str(), text.c_str() + text.size() + 1));
  }
  void set_offsets(Tag tag, const std::vector<uint64_t>& values) {
    width_ == 8 ? set(tag, values) : set(tag, std::vector<uint32_t>(values.begin(), values.end()));
  }

  // The start of a file that has this at `offset`.
  std::string header(uint64_t offset) const {
    std::string bytes = "II";
    width_ == 8 ? append(bytes, 43 | 8 << 16, 6) : append(bytes, 42, 2);
    append(bytes, offset, width_);
    return bytes;
  }

  // Its entries, and then the values that are too long for them.
  std::string bytes_at(uint64_t offset) const {
    std::string entries, values;
    append(entries, tags_.size(), width_ == 8 ? 8 : 2);
    const uint64_t first_value = offset + entries.size() + tags_.size() * (4 + 2 * width_) + width_;
    for (const auto& [tag, entry] : tags_) {
      append(entries, tag, 2);
      append(entries, entry.type, 2);
      append(entries, entry.count, width_);
      if (entry.bytes.size() <= width_) {
        entries += entry.bytes + std::string(width_ - entry.bytes.size(), '\0');
      } else {
        append(entries, first_value + values.size(), width_);
        values += entry.bytes + std::string(entry.bytes.size() % 2, '\0');
      }
    }
    append(entries, 0, width_);  // no directory follows
    return entries + values;
  }

 private:
  struct Entry {
    uint16_t type = 0;
    uint64_t count = 0;
    std::string bytes;
  };

  const size_t width_;
  std::map<Tag, Entry> tags_;
};

// Each key is its id, the tag that holds its value or 0, its length, and its value or offset.
void set_crs(Directory& directory, const study::ReferenceSystem& system) {
  constexpr uint16_t kModel = 1024, kRasterType = 1025, kGeographic = 2048, kProjected = 3072,
                     kCitation = 3073, kUserDefined = 32767;
  std::vector<std::array<uint16_t, 4>> keys = {{kRasterType, 0, 1, 1}};  // a pixel is an area
  if (system.epsg > 0 && system.epsg < kUserDefined) {
    keys.push_back({kModel, 0, 1, static_cast<uint16_t>(system.geographic ? 2 : 1)});
    keys.push_back({system.geographic ? kGeographic : kProjected, 0, 1, uint16_t(system.epsg)});
  } else {
    const std::string text = "ESRI PE String = " + system.wkt + "|";  // where GDAL looks for WKT
    directory.set_text(kGeoText, text);
    keys.push_back({kModel, 0, 1, kUserDefined});
    keys.push_back({kCitation, kGeoText, static_cast<uint16_t>(text.size()), 0});
  }
  std::ranges::sort(keys);
  std::vector<uint16_t> words = {1, 1, 0, static_cast<uint16_t>(keys.size())};
  for (const auto& key : keys) words.insert(words.end(), key.begin(), key.end());
  directory.set(kGeoKeys, words);
}

std::string metadata_of(const Contents& contents) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("GDALMetadata");
  const auto add = [&](const char* name, const std::string& text) {
    pugi::xml_node item = root.append_child("Item");
    item.append_attribute("name") = name;
    item.text() = text.c_str();
    return item;
  };
  for (const auto& [name, text] : facts_with_runs(contents)) add(name.c_str(), text);
  unsigned band = 0;
  for (const FlatMap& map : flat_maps(contents)) {
    const std::optional<study::TimeSpec>& time = map.field.time;
    for (uint32_t step = 0; step < map.field.steps; ++step, ++band) {
      const std::string when = time ? fmt::format(" at {:.12g} {}", time->at(step), time->units)
                               : map.field.steps > 1 ? fmt::format(" at step {}", step)
                                                     : "";
      for (const auto& [role, text] : {std::pair("description", map.name + when),
                                       std::pair("unittype", map.variable.units(map.field))}) {
        pugi::xml_node item = add(role, text);
        item.append_attribute("sample") = band;
        item.append_attribute("role") = role;
      }
    }
  }
  std::ostringstream text;
  root.print(text, "");
  return text.str();
}

class GeotiffFile final : public MapFile {
 public:
  GeotiffFile(const std::filesystem::path& path, const Contents& contents, const Raster& raster)
      : contents_(contents), raster_(raster), file_(open_file(path.c_str(), O_WRONLY)) {
    if (!file_) throw std::runtime_error(error_text());
    for (const FlatMap& map : flat_maps(contents)) {
      first_bands_[map.name] = std::exchange(bands_, bands_ + map.field.steps);
      value_bytes_ = std::max(value_bytes_, estimator::value_bytes(map.field.precision));
    }
    if (bands_ > UINT16_MAX) {
      throw UserError(
          fmt::format("these maps would make {} bands, and a GeoTIFF holds {}.\n  Nothing was "
                      "exported. Choose fewer, with --step, --field or --percentile.",
                      bands_, UINT16_MAX));
    }
  }

  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) override {
    const size_t band = first_bands_.at(flat_name(contents_, block.field, variable, index));
    const size_t bytes = estimator::value_bytes(block.field.precision);
    Bytes flipped;
    raster_.for_each_stretch(block, [&](Raster::Stretch part) {
      flipped.clear();
      for (size_t row = part.rows; row-- > 0;) {
        const std::byte* const first = values + (part.offset + row * part.columns) * bytes;
        flipped.insert(flipped.end(), first, first + part.columns * bytes);
      }
      const size_t top = raster_.size[1] - part.row - part.rows;
      if (bytes == value_bytes_ && !block.field.never)
        return write_at(file_, offset_of(band + part.step, top) + part.column * bytes, flipped);
      std::vector<double> doubles = as_doubles(block.field, flipped.data(), flipped.size() / bytes);
      hide_never(block.field, doubles);
      put(band + part.step, top, part.column, doubles);
    });
  }

  size_t chunk_cells(size_t) const override { return raster_.cells_in_write(); }

  // Rows count from the top.
  void put(size_t band, size_t row, size_t column, std::span<const double> doubles) {
    const std::vector<float> floats(doubles.begin(), doubles.end());
    write_at(
        file_, offset_of(band, row) + column * value_bytes_,
        value_bytes_ == sizeof(float) ? std::as_bytes(std::span(floats)) : std::as_bytes(doubles));
  }

  uint64_t bytes() const { return offset_of(bands_, 0); }

  void close() override {
    const auto [width, height] = raster_.size;
    const uint64_t end = bytes();
    Directory directory(end > kMostClassicBytes);
    directory.set<uint32_t>(kWidth, {static_cast<uint32_t>(width)});
    directory.set<uint32_t>(kHeight, {static_cast<uint32_t>(height)});
    directory.set<uint16_t>(kCompression, {1});          // none
    directory.set<uint16_t>(kPhotometric, {1});          // grey
    directory.set<uint16_t>(kPlanarConfiguration, {2});  // band after band
    directory.set<uint16_t>(kSamplesPerPixel, {static_cast<uint16_t>(bands_)});
    directory.set(kBitsPerSample, std::vector<uint16_t>(bands_, 8 * value_bytes_));
    directory.set(kSampleFormat, std::vector<uint16_t>(bands_, 3));  // floating point
    directory.set(kExtraSamples, std::vector<uint16_t>(bands_ - 1, 0));
    set_strips(directory);
    const double top = raster_.corner[1] + height * raster_.spacing[1];
    directory.set<double>(kPixelScale, {raster_.spacing[0], raster_.spacing[1], 0});
    directory.set<double>(kTiePoint, {0, 0, 0, raster_.corner[0], top, 0});
    if (const auto system = system_of(place_in(contents_))) set_crs(directory, *system);
    directory.set_text(kGdalMetadata, metadata_of(contents_));
    directory.set_text(kGdalNoData, "nan");
    write_at(file_, end, bytes_of(directory.bytes_at(end)));
    write_at(file_, 0, bytes_of(directory.header(end)));
  }

 private:
  uint64_t offset_of(size_t band, size_t row) const {
    return kHeaderBytes + (band * raster_.size[1] + row) * raster_.size[0] * value_bytes_;
  }

  void set_strips(Directory& directory) const {
    const auto [width, height] = raster_.size;
    const size_t rows = std::clamp<size_t>(kStripBytes / (width * value_bytes_), 1, height);
    std::vector<uint64_t> offsets, sizes;
    for (size_t band = 0; band < bands_; ++band) {
      for (size_t row = 0; row < height; row += rows) {
        offsets.push_back(offset_of(band, row));
        sizes.push_back(std::min(rows, height - row) * width * value_bytes_);
      }
    }
    directory.set<uint32_t>(kRowsPerStrip, {static_cast<uint32_t>(rows)});
    directory.set_offsets(kStripOffsets, offsets);
    directory.set_offsets(kStripByteCounts, sizes);
  }

  const Contents& contents_;
  const Raster raster_;
  const Descriptor file_;
  std::map<std::string, size_t> first_bands_;
  size_t bands_ = 0;
  size_t value_bytes_ = 0;
};

class ResampledGeotiff final : public WholeMaps {
 public:
  ResampledGeotiff(const std::filesystem::path& path, const Contents& contents)
      : WholeMaps(contents),
        view_(PlanView::of(contents)),
        raster_(raster_over(view_, contents.options.resolution)),
        tiff_(path, contents, raster_) {
    make_room(contents.options.file, tiff_.bytes());
  }

  void close() override {
    const auto [width, height] = raster_.size;
    const size_t at_once = kPixelsInPanel / width;
    size_t covered = 0;
    for (size_t row = 0; row < height; row += at_once)
      covered += fill(row, std::min(at_once, height - row));
    if (covered == 0) {
      throw UserError(
          "no pixel's middle is on the mesh, so nothing was exported.\n  Give a smaller "
          "--resolution. It is in the units of the mesh's crs.");
    }
    tiff_.close();
  }

 private:
  // Returns how many pixels of these rows are on the mesh.
  size_t fill(size_t first_row, size_t rows) {
    const Panel panel(view_, raster_, first_row, rows);
    std::vector<double> pixels(raster_.size[0]);
    for (size_t band = 0; const FlatMap& map : flat_maps(contents())) {
      for (uint32_t step = 0; step < map.field.steps; ++step, ++band) {
        const std::vector<double> values = read(map, step);
        for (size_t row = first_row; row < first_row + rows; ++row) {
          panel.sample(values, map.blending, row, pixels);
          hide_never(map.field, pixels);
          tiff_.put(band, row, 0, pixels);
        }
      }
    }
    return panel.covered();
  }

  const PlanView view_;
  const Raster raster_;
  GeotiffFile tiff_;
};

}  // namespace

std::unique_ptr<MapFile> create_geotiff(const std::filesystem::path& path,
                                        const Contents& contents) {
  const std::optional<Raster> raster = Raster::of(place_in(contents));
  if (raster && !contents.options.resolution)
    return std::make_unique<GeotiffFile>(path, contents, *raster);
  return std::make_unique<ResampledGeotiff>(path, contents);
}

}  // namespace quorra::api
