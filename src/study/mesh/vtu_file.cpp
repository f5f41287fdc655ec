#include "study/mesh/vtu_file.h"

#include <openssl/evp.h>
#include <zlib.h>

#include <charconv>
#include <map>
#include <utility>

#include "platform/base/codec.h"

namespace quorra::study {
namespace {

using namespace std::string_view_literals;

// Raw bytes, or base64 in which padding may end any group of four, as VTK's headers do.
class Source {
 public:
  Source(std::string_view text, bool base64) : text_(text), base64_(base64) {}

  std::string take(uint64_t size) {
    if (size > text_.size() + ready_.size()) throw CorruptData("an array is cut short");
    while (ready_.size() < size) base64_ ? decode_group() : void(ready_ = advance(size));
    std::string taken = ready_.substr(0, size);
    ready_.erase(0, size);
    return taken;
  }

 private:
  std::string_view advance(size_t size) {
    if (size > text_.size()) throw CorruptData("an array is cut short");
    return std::exchange(text_, text_.substr(size)).substr(0, size);
  }

  void decode_group() {
    while (!text_.empty() && std::isspace(static_cast<unsigned char>(text_[0]))) advance(1);
    const std::string_view group = advance(4);
    unsigned char bytes[3];
    if (EVP_DecodeBlock(bytes, reinterpret_cast<const unsigned char*>(group.data()), 4) != 3) {
      throw CorruptData("an array is not base64");
    }
    ready_.append(bytes, bytes + 3 - (group[2] == '=') - (group[3] == '='));
  }

  std::string_view text_;
  bool base64_;
  std::string ready_;
};

void append_inflated(const std::string& block, uint64_t size, std::string& out) {
  constexpr uint64_t kBestRatio = 1032;  // of deflate
  if (size > block.size() * kBestRatio) throw CorruptData("a compressed array is damaged");
  out.resize(out.size() + size);
  uLongf written = size;
  if (uncompress(reinterpret_cast<Bytef*>(out.data() + out.size() - size), &written,
                 reinterpret_cast<const Bytef*>(block.data()), block.size()) != Z_OK ||
      written != size) {
    throw CorruptData("a compressed array is damaged");
  }
}

template <class Number>
std::vector<double> widen(ByteView bytes) {
  std::vector<double> values(bytes.size() / sizeof(Number));
  Decoder decoder(bytes);
  for (double& value : values) value = static_cast<double>(decoder.next<Number>());
  return values;
}

std::vector<double> parse_text(std::string_view text) {
  std::vector<double> values;
  for (size_t at = 0; (at = text.find_first_not_of(" \t\r\n", at)) != text.npos;) {
    const auto [end, error] = std::from_chars(text.begin() + at, text.end(), values.emplace_back());
    if (error != std::errc()) throw CorruptData("an array holds something other than numbers");
    at = end - text.begin();
  }
  return values;
}

}  // namespace

VtuFile::VtuFile(std::string contents) : contents_(std::move(contents)) {
  // Appended data is not XML, so the parser must not see it.
  const size_t underscore = contents_.find('_', contents_.find("<AppendedData"));
  std::string xml = contents_.substr(0, underscore);
  if (underscore != contents_.npos) {
    appended_ = std::string_view(contents_).substr(underscore + 1);
    xml += "</AppendedData></VTKFile>";
  }
  const bool parsed = document_.load_buffer(xml.data(), xml.size());
  root_ = document_.child("VTKFile");
  if (!parsed || !(root_.child("UnstructuredGrid") || root_.child("PolyData")))
    throw CorruptData("it is not a .vtu file");
  if (root_.attribute("byte_order").value() == "BigEndian"sv) throw CorruptData("it is big-endian");
}

pugi::xml_node VtuFile::piece() const {
  const char* kind = root_.child("PolyData") ? "PolyData" : "UnstructuredGrid";
  const pugi::xml_node first = root_.child(kind).child("Piece");
  if (!first || first.next_sibling("Piece")) throw CorruptData("it must have exactly one piece");
  return first;
}

std::vector<double> VtuFile::numbers(pugi::xml_node array) const {
  static const std::map<std::string_view, std::vector<double> (*)(ByteView)> kTypes = {
      {"Int8", widen<int8_t>},     {"UInt8", widen<uint8_t>},   {"Int16", widen<int16_t>},
      {"UInt16", widen<uint16_t>}, {"Int32", widen<int32_t>},   {"UInt32", widen<uint32_t>},
      {"Int64", widen<int64_t>},   {"UInt64", widen<uint64_t>}, {"Float32", widen<float>},
      {"Float64", widen<double>}};
  const auto type = kTypes.find(array.attribute("type").value());
  if (type == kTypes.end()) throw CorruptData("an array is missing, or of an unknown type");
  const std::string_view format = array.attribute("format").value();
  if (format == "ascii") return parse_text(array.child_value());
  if (format == "binary") return type->second(bytes_of(payload(array.child_value(), true)));
  const size_t offset = std::min<size_t>(array.attribute("offset").as_ullong(), appended_.size());
  const bool base64 = root_.child("AppendedData").attribute("encoding").value() == "base64"sv;
  return type->second(bytes_of(payload(appended_.substr(offset), base64)));
}

std::string VtuFile::payload(std::string_view text, bool base64) const {
  Source source(text, base64);
  const bool wide = root_.attribute("header_type").value() == "UInt64"sv;
  const auto next_size = [&]() -> uint64_t {
    const std::string bytes = source.take(wide ? 8 : 4);
    return wide ? decode<uint64_t>(bytes_of(bytes)) : decode<uint32_t>(bytes_of(bytes));
  };
  const std::string compressor = root_.attribute("compressor").value();
  if (compressor.empty()) return source.take(next_size());
  if (compressor != "vtkZLibDataCompressor") throw CorruptData("it needs " + compressor);

  const uint64_t blocks = next_size();
  const uint64_t block_size = next_size();
  const uint64_t last_size = next_size();  // 0 if the last block is full
  std::vector<uint64_t> stored;
  while (stored.size() < blocks) stored.push_back(next_size());
  std::string out;
  for (size_t block = 0; block < blocks; ++block) {
    const bool partial = block + 1 == blocks && last_size > 0;
    append_inflated(source.take(stored[block]), partial ? last_size : block_size, out);
  }
  return out;
}

}  // namespace quorra::study
