import java.lang.invoke.*; import java.nio.*; import java.util.*; import jdk.incubator.vector.*;
/** A throwaway trial of ways to add up a dense frame. Needs --add-modules jdk.incubator.vector. */
public class DenseLanes {
 static final VarHandle L=MethodHandles.byteArrayViewVarHandle(long[].class,ByteOrder.LITTLE_ENDIAN), FH=MethodHandles.byteArrayViewVarHandle(float[].class,ByteOrder.LITTLE_ENDIAN);
 static int N=1280,W=20,F=256; static byte[][] data=new byte[F][]; static long[][] kept=new long[F][32];
 static double[] acc=new double[2048],lo=new double[2048],vals=new double[2048],wt=new double[2056],bad=new double[2048],zero=new double[2048],cnt=new double[2048]; static byte[] fb=new byte[8256]; static float[] fl=new float[2064]; static int[] words=new int[2100];
 static FloatBuffer fbuf=ByteBuffer.wrap(fb).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
 static int base=Float.floatToRawIntBits(270f); static int sh=0;
 static void fused(byte[] b,long[] k,int w,int base,int sh){ long m=(1L<<w)-1; double[] a=acc;
  for(int r=0,n=N/64;r<n;r++) for(long bits=k[r];bits!=0;bits&=bits-1){ int c=r*64+Long.numberOfTrailingZeros(bits); int bit=c*w;
   int code=base+((int)(((long)L.get(b,bit>>>3)>>>(bit&7))&m)<<sh); a[c]+=Float.intBitsToFloat(code);} }
 static final long[] PM={0,0xffffffffL,0xffffffffL<<32,-1};
 static void pairsMasked(byte[] b,long[] k,int w,int base,int sh){ long m=((1L<<w)-1<<sh)*0x100000001L, b2=base*0x100000001L; byte[] o=fb;
  for(int r=0,n=N/64;r<n;r++){ long bits=k[r]; int bit=r*64*w; for(int j=r*32;j<r*32+32;j++,bit+=2*w,bits>>>=2) L.set(o,8*j,Long.expand((long)L.get(b,bit>>>3)>>>(bit&7),m)+b2 & PM[(int)bits&3]); } }
 static void pairs(byte[] b,int w,int base,int sh){ long m=((1L<<w)-1<<sh)*0x100000001L, b2=base*0x100000001L; byte[] o=fb;
  for(int j=0,bit=0,n=N/2;j<n;j++,bit+=2*w) L.set(o,8*j,Long.expand((long)L.get(b,bit>>>3)>>>(bit&7),m)+b2); }
 static void addF(){ fbuf.get(0,fl,0,N); double[] a=acc; float[] f=fl; for(int i=0,n=N;i<n;i++) a[i]+=f[i]; }
 static void widen(){ fbuf.get(0,fl,0,N); double[] a=vals; float[] f=fl; for(int i=0,n=N;i<n;i++) a[i]=f[i]; }
 static final double[] T=new double[2048]; static {for(int i=0;i<2048;i++)T[i]=(i>>3>>(i&7))&1;}
 static void weights(long[] k){ for(int i=0,n=N/8;i<n;i++) System.arraycopy(T,((int)(k[i>>3]>>>8*i)&255)*8,wt,8*i,8); }
 static boolean check(double M,double m,double big){ double[] v=vals,w=wt,b=bad; for(int i=0,n=N;i<n;i++){ double t=v[i]*w[i]; b[i]=(t-((t+m)-m))+t*big*0+0.0;} return Arrays.mismatch(b,0,N,zero,0,N)<0; }
 static void split(double M){ double[] v=vals,w=wt,a=acc,l=lo; for(int i=0,n=N;i<n;i++){ double t=v[i]*w[i],h=(t+M)-M; a[i]+=h; l[i]+=t-h;} }
 static void addW(){ double[] v=vals,w=wt,a=acc; for(int i=0,n=N;i<n;i++) a[i]+=v[i]*w[i]; }
 static final VectorSpecies<Integer> I=IntVector.SPECIES_PREFERRED; static final VectorSpecies<Double> D=DoubleVector.SPECIES_PREFERRED;
 static void vec(byte[] b,long[] k,int w,int base,int sh){ int n=I.length(); IntVector lane=IntVector.zero(I).addIndex(1); IntVector lb=lane.mul(w), one=IntVector.broadcast(I,1).lanewise(VectorOperators.LSHL,lane); int m=(1<<w)-1;
  IntVector idx=lb.lanewise(VectorOperators.LSHR,5), s=lb.and(31), s2=s.not(); ByteVector z=null;
  for(int i=0;i<N;i+=n){ int at=i*w>>>3; IntVector a=ByteVector.fromArray(ByteVector.SPECIES_PREFERRED,b,at).reinterpretAsInts(), c=ByteVector.fromArray(ByteVector.SPECIES_PREFERRED,b,at+4).reinterpretAsInts();
   IntVector v=idx.selectFrom(a).lanewise(VectorOperators.LSHR,s).or(idx.selectFrom(c).lanewise(VectorOperators.LSHL,1).lanewise(VectorOperators.LSHL,s2)).and(m).lanewise(VectorOperators.LSHL,sh).add(base);
   v.blend(0,one.and((int)(k[i>>6]>>>i)).eq(0)).reinterpretAsFloats().intoArray(fl,i);} 
  addOnly(); }
 static void addOnly(){double[] a=acc; float[] f=fl; for(int i=0,q=N;i<q;i++) a[i]+=f[i];}
 static void plain(byte[] b,int w,int base,int sh){ long m=(1L<<w)-1; double[] a=vals; for(int i=0,n=N;i<n;i++){int bit=i*w; a[i]=Float.intBitsToFloat(base+((int)(((long)L.get(b,bit>>>3)>>>(bit&7))&m)<<sh));} }
 public static void main(String[] x){ Random r=new Random(1); for(int f=0;f<F;f++){ r.nextBytes(data[f]=new byte[N*W/8+80]); boolean on=false; for(int c=0;c<N;c++){ if(r.nextDouble()<(on?.125:.065))on=!on; if(on)kept[f][c>>6]|=1L<<c; } }
  String[] names={"fused masked","pairsMasked+add","pairs+add","general split","vector","plain decode","pairs+widen","weights","general one"}; var mx=java.lang.management.ManagementFactory.getThreadMXBean();
  for(int round=0;round<4;round++){ for(int k=0;k<names.length;k++){ long t=mx.getCurrentThreadCpuTime(); int R=round==0?20000:100000; for(int i=0;i<R;i++){ byte[] b=data[i&255]; long[] m=kept[i&255];
   switch(k){case 0->fused(b,m,W,base,sh); case 1->{pairsMasked(b,m,W,base,sh);addF();} case 2->{pairs(b,W,base,sh);addF();} case 3->{pairs(b,W,base,sh);widen();weights(m);if(check(0x1p40,0x1p3,0x1p1000))split(0x1p40);} case 4->vec(b,m,W,base,sh); case 5->plain(b,W,base,sh); case 6->{pairs(b,W,base,sh);widen();} case 7->weights(m); case 8->{pairs(b,W,base,sh);widen();weights(m);addW();}} }
   System.out.printf("%s %.2f | ",names[k],(mx.getCurrentThreadCpuTime()-t)/(double)R/N);} System.out.println(); } } }
