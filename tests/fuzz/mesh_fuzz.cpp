// A .vtu file is refused, or else each of its cells can be drawn.
#include "study/mesh/mesh.h"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <zlib.h>

#include "harness.h"

namespace quorra {
namespace {

constexpr uint64_t kCells = 2;

// A voxel, and a polyhedron. `format` tells where its points are.
Bytes vtu(std::string_view attributes, std::string_view format, std::string_view points,
          std::string_view appended = "") {
  const auto array = [](const char* name, const char* numbers) {
    return fmt::format(R"(<DataArray Name="{}" type="Int32" format="ascii">{}</DataArray>)", name,
                       numbers);
  };
  const std::string cells = array("types", "11 42") + array("offsets", "8 9") +
                            array("connectivity", "0 1 0 1 0 1 0 1 0") +
                            array("faces", "1 3 0 1 0") + array("faceoffsets", "-1 5");
  return joined({bytes_of(fmt::format(
      R"(<VTKFile {}><UnstructuredGrid><Piece><Points><DataArray type="UInt8" format="{}">{})"
      "</DataArray></Points><Cells>{}</Cells></Piece></UnstructuredGrid>{}</VTKFile>",
      attributes, format, points, cells, appended))});
}

std::string base64(const Bytes& bytes) {
  std::string text(2 * bytes.size() + 4, 0);
  text.resize(EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()),
                              reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()));
  return text;
}

// One block, after its header.
Bytes compressed(std::string_view raw) {
  Bytes block(compressBound(raw.size()));
  uLongf size = block.size();
  compress(reinterpret_cast<Bytef*>(block.data()), &size,
           reinterpret_cast<const Bytef*>(raw.data()), raw.size());
  return joined({encode<uint64_t>(1), encode<uint64_t>(raw.size()), encode<uint64_t>(0),
                 encode<uint64_t>(size), ByteView(block).first(size)});
}

study::Mesh read(ByteView input) {
  return study::mesh_in(std::string(text_of(input)), "mesh.vtu", kCells, false);
}

}  // namespace

void fuzz(ByteView input) try {
  const study::Mesh mesh = read(input);
  for (size_t cell = 0; cell < kCells; ++cell) mesh.centre(cell);
  mesh.bounds();
} catch (const UserError&) {
}

std::vector<Bytes> fuzz_seeds() {
  const std::string points = "abcdef";
  const std::vector<Bytes> seeds = {
      vtu("", "ascii", "0 0 0 1 1 1"), vtu("", "binary", base64(encode(points))),
      vtu(R"(compressor="vtkZLibDataCompressor" header_type="UInt64")", "appended", "",
          fmt::format(R"(<AppendedData encoding="raw">_{})", text_of(compressed(points))))};
  for (const Bytes& seed : seeds) read(seed);
  return seeds;
}

}  // namespace quorra
