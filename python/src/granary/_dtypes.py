"""The types of safetensors, and those of torch that stand for them."""

import torch

# safetensors also has two types of 6 bits, which torch lacks.
_TORCH_NAMES = {
    "BOOL": "bool",
    "U8": "uint8",
    "I8": "int8",
    "U16": "uint16",
    "I16": "int16",
    "U32": "uint32",
    "I32": "int32",
    "U64": "uint64",
    "I64": "int64",
    "F4": "float4_e2m1fn_x2",  # One element of torch's holds two, so a file's last dimension is twice the tensor's.
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
    "F16": "float16",
    "BF16": "bfloat16",
    "F32": "float32",
    "F64": "float64",
    "C64": "complex64",
}

DTYPES: dict[str, torch.dtype] = {name: getattr(torch, ours) for name, ours in _TORCH_NAMES.items() if hasattr(torch, ours)}
NAMES: dict[torch.dtype, str] = {dtype: name for name, dtype in DTYPES.items()}
