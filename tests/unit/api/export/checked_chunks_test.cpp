#include "api/export/checked_chunks.h"

#include <gtest/gtest.h>

#include <random>

namespace quorra::api {
namespace {

constexpr size_t kRows = 4;

// A dataset with checksums, in a file that is only in memory.
hid_t make_dataset(hsize_t columns, hsize_t chunk_rows, hsize_t chunk_columns) {
  const Handle access = H5Pcreate(H5P_FILE_ACCESS), settings = H5Pcreate(H5P_DATASET_CREATE);
  H5Pset_fapl_core(access, 1 << 20, false);
  const hsize_t shape[] = {kRows, columns}, chunk[] = {chunk_rows, chunk_columns};
  H5Pset_chunk(settings, 2, chunk);
  H5Pset_fletcher32(settings);
  return H5Dcreate2(Handle(H5Fcreate("chunks", H5F_ACC_TRUNC, H5P_DEFAULT, access)), "values",
                    H5T_NATIVE_UINT32, Handle(H5Screate_simple(2, shape, nullptr)), H5P_DEFAULT,
                    settings, H5P_DEFAULT);
}

bool write(hid_t dataset, size_t first, size_t columns, const std::vector<uint32_t>& values) {
  return write_checked_chunks(dataset, {{0, first}}, {{kRows, columns}},
                              std::as_bytes(std::span(values)).data());
}

TEST(CheckedChunks, Hdf5AcceptsThemEvenIfTheirSumsAreMultiplesOfTheModulus) {
  std::mt19937 random(1);
  for (const size_t chunk : {1, 127, 128, 129, 4096}) {
    const size_t columns = 3 * chunk - chunk / 2;
    std::vector<uint32_t> values(columns, 0), read(kRows * columns);
    values.resize(2 * columns, UINT32_MAX);
    values.resize(3 * columns, 0x1234edcb);
    while (values.size() < read.size()) values.push_back(random());
    const Handle dataset = make_dataset(columns, 1, chunk);
    ASSERT_TRUE(write(dataset, 0, columns, values));
    ASSERT_GE(H5Dread(dataset, H5T_NATIVE_UINT32, H5S_ALL, H5S_ALL, H5P_DEFAULT, read.data()), 0);
    EXPECT_EQ(read, values);
  }
}

TEST(CheckedChunks, PartsOfChunksAreLeftToTheLibrary) {
  const std::vector<uint32_t> values(kRows * 30);
  EXPECT_FALSE(write(Handle(make_dataset(30, 1, 10)), 5, 25, values));
  EXPECT_FALSE(write(Handle(make_dataset(30, 1, 10)), 10, 15, values));
  EXPECT_FALSE(write(Handle(make_dataset(30, 2, 10)), 0, 30, values));
}

}  // namespace
}  // namespace quorra::api
